package archiveindex

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/archivetest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

var startTime = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// newWriter returns the writer of an archive without logs, so any replay fails.
func newWriter(t testing.TB, store archive.Store, period time.Duration) *Writer {
	timeline := archive.Timeline{Grant: membership.Token{FleetID: "0123456789abcdef", Term: 1, Signature: "0123456789abcdef0123456789abcdef"}}
	require.NoError(t, timeline.Announce(t.Context(), store))
	source := node.ArchiveSource{Store: store, Timelines: []archive.Timeline{timeline}, Warn: func(err error) { t.Log(err) }}
	return &Writer{Source: node.ArchiveReplay{ArchiveSource: source}, Period: period, PassCount: 1, CheckTurn: func(context.Context) error { return nil }}
}

// writeRows writes the period from since as a replay would, in which clusters are checked throughout and addRows yields the rows.
func writeRows(ctx context.Context, w *Writer, since time.Time, clusters []string, addRows func(*periodSink, archive.IndexName)) error {
	return w.writeIndex(ctx, w.newName(since, w.getPeriodEnd(since)), false, func(output periodOutput) error {
		sink := output.newSink(ctx)
		for _, name := range clusters {
			period := intervals.Period{Since: since, Until: output.name.Until}
			sink.summary.Clusters[name] = &intervals.ClusterHistory{
				Observed: []intervals.Period{period}, Contacts: []intervals.Period{period},
				RuleSettings: []intervals.RuleSettings{{Since: since, Evaluated: []api.Rule{api.RuleNodeOvercommit}}},
			}
		}
		addRows(sink, output.name)
		return output.commitSink(ctx, sink)
	})
}

func TestAnyTimeReadsAsItsRows(t *testing.T) {
	const periodCount = 3*24 + 5
	ctx, random, store := t.Context(), rand.New(rand.NewPCG(1, 2)), &archivetest.Store{}
	w := newWriter(t, store, time.Hour)
	pools := []string{"", "gpu.example.com/n1", "gpu.example.com/n2", "n1/gpu"}
	var rows []intervals.Interval
	var violations []intervals.Violation
	for index := range periodCount {
		require.NoError(t, writeRows(ctx, w, startTime.Add(time.Duration(index)*time.Hour), []string{"eu"}, func(sink *periodSink, name archive.IndexName) {
			sink.intervals.groupRowCount = 8
			for range 40 {
				start := name.Since.UnixMicro() + random.Int64N(time.Hour.Microseconds())
				rows = append(rows, intervals.Interval{
					Tenant: fmt.Sprint("t", random.IntN(4)), Cluster: "eu", Pool: pools[random.IntN(len(pools))], Kind: "counter", Resource: "memory", Unit: "count",
					Amount: float64(1 + random.IntN(9)), StartTime: start, EndTime: start + 1 + random.Int64N(name.Until.UnixMicro()-start),
				})
				sink.AddInterval(&rows[len(rows)-1])
			}
			last := rows[len(rows)-1]
			violations = append(violations, intervals.Violation{Tenants: []string{last.Tenant}, Cluster: "eu", ID: fmt.Sprint("eu:", index), Time: last.StartTime, Rule: "node-overcommit"})
			sink.AddViolation(&violations[index])
		}))
	}
	reader, end := NewReader(w.Source), startTime.Add(periodCount*time.Hour)
	for range 2 {
		for day := range 3 {
			require.NoError(t, w.writeDay(ctx, reader, startTime.AddDate(0, 0, day)))
		}
		require.Len(t, store.ListKeys("index/day-"), 3)
	}
	dueTime, err := w.WriteDuePeriods(ctx, end.Add(time.Minute))
	require.NoError(t, err)
	require.Equal(t, end.Add(time.Hour), dueTime)

	checkQuery := func(query api.UsageQuery) {
		expected := intervals.NewSummary(intervals.NewUsageQuery(query))
		for _, row := range rows {
			expected.AddInterval(&row)
		}
		expected.Clusters["eu"] = &intervals.ClusterHistory{}
		summary, err := reader.Summarize(ctx, intervals.NewUsageQuery(query))
		require.NoError(t, err)
		require.InEpsilon(t, expected.BuildUsage().Rows[0].Hours, summary.BuildUsage().Rows[0].Hours, 1e-12, "%+v", query)

		summary, err = reader.Summarize(ctx, intervals.NewReportQuery(api.ReportQuery{Since: query.Since, Until: query.Until}))
		require.NoError(t, err)
		report := summary.BuildReport()
		violationCount := len(slices.DeleteFunc(slices.Clone(violations), func(row intervals.Violation) bool {
			return row.Time < query.Since.UnixMicro() || row.Time >= query.Until.UnixMicro()
		}))
		require.Empty(t, report.Gaps)
		require.Equal(t, []api.CheckedTime{
			{Cluster: "eu", Rule: api.RuleNodeOvercommit, CheckedSeconds: query.Until.Sub(query.Since).Seconds(), ViolationCount: int64(violationCount)},
		}, report.Rules)
	}
	for round := range 12 {
		since := startTime.Add(time.Duration(random.IntN(30*3600)) * time.Second)
		checkQuery(api.UsageQuery{
			Tenant: fmt.Sprint("t", round%4), PoolPrefix: []string{"", "gpu.example.com/", "gpu.example.com/n1"}[round%3],
			Since: since, Until: since.Add(time.Duration(5*3600+random.IntN(42*3600)) * time.Second),
		})
	}

	// A damaged day is read from its periods.
	wholeDays := api.UsageQuery{Tenant: "t1", Since: startTime, Until: startTime.AddDate(0, 0, 3)}
	damagedKey := store.ListKeys("totals/day-")[1]
	intact, err := store.Get(ctx, damagedKey)
	require.NoError(t, err)
	require.NoError(t, store.Put(ctx, damagedKey, []byte("damaged")))
	checkQuery(wholeDays)

	// Whole days need nothing of their periods but the violations.
	require.NoError(t, store.Put(ctx, damagedKey, intact))
	for _, key := range slices.Concat(store.ListKeys("/intervals/"), store.ListKeys("totals/period-"), store.ListKeys("index/period-")) {
		require.NoError(t, store.Put(ctx, key, []byte("damaged")))
	}
	checkQuery(wholeDays)
	_, err = reader.Summarize(ctx, intervals.NewUsageQuery(api.UsageQuery{Tenant: "t1", Since: startTime, Until: end}))
	require.ErrorContains(t, err, "is missing from the archive")
}

func TestFilesOfAnotherAttemptAreNeverLeftBesideAnIndex(t *testing.T) {
	ctx, store := t.Context(), &archivetest.Store{}
	w := newWriter(t, store, time.Hour)
	addRow := func(sink *periodSink, _ archive.IndexName) { sink.AddInterval(&intervals.Interval{Pod: "p"}) }
	require.ErrorContains(t, writeRows(ctx, w, startTime, nil, func(sink *periodSink, name archive.IndexName) {
		addRow(sink, name)
		_, err := name.PutTableFile(ctx, store, archive.IntervalTable, []byte("of another writer"))
		require.NoError(t, err)
	}), "the store has 2 files of that index, expected the 1")
	errTurnEnded, checkTurn := errors.New("the turn has ended"), w.CheckTurn
	require.ErrorIs(t, writeRows(ctx, w, startTime, nil, func(*periodSink, archive.IndexName) {
		w.CheckTurn = func(context.Context) error { return errTurnEnded }
	}), errTurnEnded)
	require.Empty(t, store.ListKeys("/index/"))

	w.CheckTurn = checkTurn
	require.NoError(t, writeRows(ctx, w, startTime, nil, addRow))
	require.Len(t, store.ListKeys("/intervals/"), 1)
	require.Len(t, store.ListKeys("/index/"), 1)
}

// A writer can be paused before any request, while another one takes over and finishes the period.
func TestPausedWriterLeavesNoFileBesideAnIndex(t *testing.T) {
	for pauseIndex, hasPaused := 0, true; hasPaused; pauseIndex++ {
		ctx, store := t.Context(), &archivetest.Store{}
		writeAttempt := func(w *Writer, pod string) error {
			return writeRows(ctx, w, startTime, nil, func(sink *periodSink, name archive.IndexName) {
				sink.AddInterval(&intervals.Interval{Pod: pod, Tenant: pod, Amount: 1, StartTime: name.Since.UnixMicro(), EndTime: name.Until.UnixMicro()})
			})
		}
		successor, paused := newWriter(t, store, time.Hour), newWriter(t, store, time.Hour)
		requestCount := 0
		paused.Source.Store = pausingStore{store, func() {
			if requestCount++; requestCount == pauseIndex+1 {
				require.NoError(t, writeAttempt(successor, "successor"))
			}
		}}
		_ = writeAttempt(paused, "paused") // It may notice the other writer.
		hasPaused = requestCount > pauseIndex
		require.Len(t, store.ListKeys("/index/"), 1, "paused before request %d", pauseIndex)
		names, err := successor.getTimeline().ListLastIndexes(ctx, store)
		require.NoError(t, err)
		var stored storedIndex
		require.NoError(t, names[0].GetIndex(ctx, store, &stored))
		require.ElementsMatch(t, stored.listFiles(names[0]), store.ListKeys(".parquet"), "paused before request %d", pauseIndex)
	}
}

// pausingStore calls beforeRequest before each request that an index's writer makes.
type pausingStore struct {
	archive.Store
	beforeRequest func()
}

func (s pausingStore) Put(ctx context.Context, key string, data []byte) error {
	s.beforeRequest()
	return s.Store.Put(ctx, key, data)
}

func (s pausingStore) List(ctx context.Context, directory string) ([]string, error) {
	s.beforeRequest()
	return s.Store.List(ctx, directory)
}
