package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/archiveindex"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

// startArchivingCell returns a cell with many violations, once its archive has started.
func startArchivingCell(t *testing.T, seed uint64) *archivedCell {
	c := startArchivedCell(t, simulated.NewWorld(seed), func(fleet *simulator.Config) {
		for bug := range fleet.Bugs {
			fleet.Bugs[bug] = 0.03
		}
	})
	c.waitForStatus(time.Minute, "archived", func(api.Status) bool { return c.droppedCount > 0 })
	return c
}

func (c *archivedCell) getTrueTime() time.Time { return simulated.Epoch.Add(c.world.GetElapsed()) }

func (c *archivedCell) jumpClocks(offset time.Duration) {
	for _, name := range c.GetMembers() {
		c.GetMachine(name).JumpClock(offset)
	}
}

// getArchivedTime returns the zero time while the first member has no cursor.
func (c *archivedCell) getArchivedTime() time.Time {
	status := api.Status{Archive: &api.ArchiveStatus{}}
	c.services[c.GetMembers()[0]].Archiver.AnnotateStatus(&status)
	return status.Archive.ArchivedUntil.Truncate(time.Microsecond)
}

func (c *archivedCell) newArchiveSource() node.ArchiveSource {
	timelines, err := archive.SelectLineage(c.t.Context(), &c.objects, archive.StandaloneCellName)
	require.NoError(c.t, err)
	return node.ArchiveSource{Store: &c.objects, Timelines: timelines, Until: archive.EndOfTime, Warn: func(err error) { c.t.Log(err) }}
}

func (c *archivedCell) newArchiveReplay() node.ArchiveReplay {
	return node.ArchiveReplay{ArchiveSource: c.newArchiveSource(), WorkerCount: 1, InMemoryStores: true, ScratchDirectory: c.t.TempDir()}
}

// finishArchive ends the load, and returns a time after every action, up to which the archive is complete.
func (c *archivedCell) finishArchive() (until time.Time) {
	c.source.isStopping = true
	c.waitForStatus(time.Minute, "drained", func(api.Status) bool { return c.source.isDrained() })
	until = c.services[c.GetMembers()[0]].Node.GetCellTime().Add(8 * time.Second).Truncate(time.Second)
	c.waitForStatus(time.Minute, "archived", func(api.Status) bool { return c.getArchivedTime().After(until.Add(node.MaxEntryDelay)) })
	return until
}

// requireEachViolationOnce splits the time from since until until into adjacent windows of at most maxLength. Together
// their reports must have no gap in the archive, no violation twice, and every one of alerts.
func (c *archivedCell) requireEachViolationOnce(alerts []api.Alert, since, until time.Time, maxLength time.Duration) {
	c.t.Helper()
	reader, counts := archiveindex.NewReader(c.newArchiveReplay()), map[string]int{}
	for since.Before(until) {
		query := api.ReportQuery{Since: since, Until: slices.MinFunc([]time.Time{since.Add(simulated.DrawDuration(c.random, maxLength/4, maxLength)), until}, time.Time.Compare)}
		summary, err := reader.Summarize(c.t.Context(), intervals.NewReportQuery(query))
		require.NoError(c.t, err)
		require.Empty(c.t, summary.Unarchived)
		for _, violation := range summary.BuildReport().Violations {
			key := fmt.Sprint(violation.ID, " ", violation.Rule)
			counts[key]++
			require.Equal(c.t, 1, counts[key], key)
		}
		since = query.Until
	}
	require.NotEmpty(c.t, alerts)
	for _, alert := range alerts {
		require.Equal(c.t, 1, counts[fmt.Sprint(alert.ID, " ", alert.Rules[0])], "alert %s, raised at %s", alert.ID, alert.RaisedAt)
	}
}

func (c *archivedCell) newIndexWriter(period time.Duration) *archiveindex.Writer {
	return &archiveindex.Writer{Source: c.newArchiveReplay(), Period: period, PassCount: 1, CheckTurn: func(context.Context) error { return nil }}
}

// writeIndex does what the task of a node does, in no virtual time.
func (c *archivedCell) writeIndex(period time.Duration) error {
	_, err := c.newIndexWriter(period).WriteDuePeriods(c.t.Context(), c.getArchivedTime().Add(-node.MaxEntryDelay))
	return err
}

// writeIndexDuringFaults accepts the failure after a jump of days, which lasts until a checkpoint has the new date.
func (c *archivedCell) writeIndexDuringFaults(period time.Duration) {
	err := c.writeIndex(period)
	if _, isMissing := errors.AsType[*node.MissingWindowError](err); !isMissing {
		require.NoError(c.t, err)
	}
}

// The receiving node stamps an entry, so with skewed clocks the times of a log go back and forth.
func TestAdjacentWindowsOfArchiveHaveEachViolationOnce(t *testing.T) {
	replicatest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		c := startArchivingCell(t, seed)
		since := c.getTrueTime().Truncate(time.Second).Add(time.Second)
		c.world.RunFor(5 * time.Second)
		alertCount := len(c.checker.alerts)
		for index, name := range c.GetMembers() {
			c.GetMachine(name).JumpClock(time.Duration((index+int(seed))%3-1) * simulated.DrawDuration(c.random, time.Second, 3*time.Second))
		}
		c.world.RunFor(20 * time.Second)
		until := c.finishArchive()
		c.requireEachViolationOnce(c.checker.alerts[alertCount:], since, until, 3*time.Second)
		require.NoError(t, c.writeIndex(2*time.Second))
		c.requireEachViolationOnce(c.checker.alerts[alertCount:], since, until, 3*time.Second)
	})
}

func TestRestoreReachesTheEndAfterClockJumps(t *testing.T) {
	offsets := []time.Duration{10 * day, -10 * day, 2 * year, -2 * year}
	replicatest.RunSeeds(t, uint64(len(offsets)), func(t *testing.T, seed uint64) {
		c, offset := startArchivingCell(t, seed), offsets[seed%uint64(len(offsets))]
		requireRestoredEnd := func() {
			t.Helper()
			archivedUntil := c.getArchivedTime()
			restored, err := node.RestoreFromArchive(t.Context(), vfs.NewMem(), dataDirectory, c.newArchiveSource(), node.RestoreMode{IsTrial: true})
			require.NoError(t, err)
			// One upload can have finished without its cursor.
			require.False(t, restored.CompleteUntil.Before(archivedUntil) && archivedUntil.Sub(restored.CompleteUntil) < day, "%s, expected %s", restored.CompleteUntil, archivedUntil)
			if archivedUntil.Sub(c.services[c.GetMembers()[0]].Node.GetCellTime()).Abs() < day {
				require.WithinDuration(t, archivedUntil, restored.CompleteUntil, 5*time.Second)
			}
		}
		for _, step := range []time.Duration{offset, -offset} {
			c.jumpClocks(step)
			for range 4 {
				c.world.RunFor(simulated.DrawDuration(c.random, 3*time.Second, 7*time.Second))
				requireRestoredEnd()
			}
		}
		// Release 0.3.0 wrote no end markers.
		for _, key := range c.objects.ListKeys("/ends/") {
			require.NoError(t, c.objects.DeleteAll(t.Context(), key))
		}
		requireRestoredEnd()
	})
}

// A new leader deletes the expired days at once.
func TestClockJumpExpiresNothingInTheArchive(t *testing.T) {
	t.Parallel()
	c := startArchivingCell(t, 1)
	originalKeys := c.objects.ListKeys("")
	c.jumpClocks(2 * year)
	c.world.RunFor(15 * time.Second)
	for _, name := range c.GetMembers() {
		c.StopNode(name)
		c.world.RunFor(3 * time.Second)
		c.StartNode(name)
		c.world.RunFor(2 * time.Second)
	}
	require.Subset(t, c.objects.ListKeys(""), originalKeys)
}

// The index is written throughout, also for the times that the clock has only claimed.
func TestIndexFollowsAClockThatWasAhead(t *testing.T) {
	offsets := []time.Duration{20 * time.Second, time.Minute, 10 * day, 2 * year}
	replicatest.RunSeeds(t, uint64(len(offsets)), func(t *testing.T, seed uint64) {
		const period = 5 * time.Second
		c, offset := startArchivingCell(t, seed), offsets[seed%uint64(len(offsets))]
		since := c.getTrueTime().Truncate(time.Second).Add(time.Second)
		c.world.RunFor(5 * time.Second)
		alertCount := len(c.checker.alerts)
		for _, step := range []time.Duration{offset, -offset} {
			c.jumpClocks(step)
			for range 3 {
				c.world.RunFor(simulated.DrawDuration(c.random, 3*time.Second, 7*time.Second))
				c.writeIndexDuringFaults(period)
			}
		}
		until := c.finishArchive()
		require.NoError(t, c.writeIndex(period))
		c.requireEachViolationOnce(c.checker.alerts[alertCount:], since, until, 10*time.Second)
		indexes, err := c.newArchiveSource().Timelines[0].ListIndexes(t.Context(), &c.objects, until.Add(-2*period), archive.EndOfTime)
		require.NoError(t, err)
		require.NotEmpty(t, indexes)
		for _, index := range indexes {
			require.True(t, index.Until.Before(c.getTrueTime()), index.Until)
		}
	})
}

func TestOutdatedIndexIsReplayedAndRebuilt(t *testing.T) {
	t.Parallel()
	c := startArchivingCell(t, 1)
	since := c.getTrueTime().Truncate(time.Second).Add(time.Second)
	c.world.RunFor(2 * time.Second)
	alertCount := len(c.checker.alerts)
	c.world.RunFor(20 * time.Second)
	until := c.finishArchive()
	// These indexes have no violations, and one period has no index.
	writer, timeline := c.newIndexWriter(5*time.Second), c.newArchiveSource().Timelines[0]
	for start := since; start.Before(until); start = start.Add(3 * time.Second) {
		name := archive.IndexName{Timeline: timeline, Since: start, Until: slices.MinFunc([]time.Time{start.Add(3 * time.Second), until}, time.Time.Compare), IsOutdated: true}
		if start.Sub(since) == 6*time.Second {
			continue
		}
		key, err := name.PutTableFile(t.Context(), &c.objects, archive.IntervalTable, []byte("outdated"))
		require.NoError(t, err)
		_, err = name.PutIndex(t.Context(), &c.objects, map[string]any{"intervals": []string{key}})
		require.NoError(t, err)
	}
	outdatedKeys := append(c.objects.ListKeys("/index/"), c.objects.ListKeys(".parquet")...)
	c.requireEachViolationOnce(c.checker.alerts[alertCount:], since, until, time.Minute)

	for isDone := false; !isDone; {
		var err error
		isDone, err = writer.RebuildOutdatedPeriods(t.Context(), func() bool { return c.random.IntN(2) == 0 })
		require.NoError(t, err)
	}
	require.False(t, slices.ContainsFunc(c.objects.ListKeys(""), func(key string) bool { return slices.Contains(outdatedKeys, key) }))
	for _, key := range c.objects.ListKeys("/log/") {
		require.NoError(t, c.objects.DeleteAll(t.Context(), key))
	}
	c.requireEachViolationOnce(c.checker.alerts[alertCount:], since, until, 5*time.Second)
}
