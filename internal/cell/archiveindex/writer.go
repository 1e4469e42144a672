package archiveindex

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// DefaultPeriod bounds both the intervals that a query reads at each of its ends, and the recent time that it replays.
const DefaultPeriod = 5 * time.Minute

const dayDuration = 24 * time.Hour

// Writer extends the index of a cell's archive. It keeps no state, so any node can continue after any other.
type Writer struct {
	// Source has the timelines up to the writer's own, which is the last. Its times and its observer are ignored.
	Source node.ArchiveReplay
	// Period divides an hour.
	Period time.Duration
	// PassCount, at least 1, is the number of replays among which the clusters are divided, to bound the memory.
	PassCount int
	// CheckTurn precedes each change of the store. It fails if another writer may have taken over. Calls can be concurrent.
	CheckTurn func(context.Context) error
	// WritesOutdated is set until feature.ArchiveIndexRevision2 is active.
	WritesOutdated bool
}

func (w *Writer) newName(since, until time.Time) archive.IndexName {
	return archive.IndexName{Timeline: w.getTimeline(), Since: since, Until: until, IsOutdated: w.WritesOutdated}
}

// getPeriodEnd returns the first multiple of Period that is at least Period after since.
func (w *Writer) getPeriodEnd(since time.Time) time.Time {
	return since.Add(2*w.Period - time.Microsecond).Truncate(w.Period)
}

func (w *Writer) getTimeline() archive.Timeline { return w.Source.Timelines[len(w.Source.Timelines)-1] }

// WriteDuePeriods indexes each period that ends before archivedUntil. It returns the archivedUntil that the next one needs.
func (w *Writer) WriteDuePeriods(ctx context.Context, archivedUntil time.Time) (dueTime time.Time, err error) {
	return w.extendIndex(ctx, archive.EndOfTime, archivedUntil)
}

// WriteLastPeriods indexes the archive of a cell that has stopped for good through end, the time of its last segment.
func (w *Writer) WriteLastPeriods(ctx context.Context, end time.Time) error {
	_, err := w.extendIndex(ctx, end, end.Add(time.Microsecond))
	if _, isMissing := errors.AsType[*node.MissingWindowError](err); isMissing {
		return nil // The rest has expired, or was never archived.
	}
	return err
}

// extendIndex is WriteDuePeriods for the time until until.
func (w *Writer) extendIndex(ctx context.Context, until, archivedUntil time.Time) (dueTime time.Time, err error) {
	reader := NewReader(w.Source)
	last, err := w.findLastIndex(ctx, reader)
	if err == nil && last != nil {
		var hasDeleted bool
		if hasDeleted, err = w.deleteMisdatedIndexes(ctx, reader, *last, archivedUntil); err == nil && hasDeleted {
			last, err = w.findLastIndex(ctx, reader)
		}
	}
	if err != nil {
		return dueTime, err
	}
	// The first replay fails with the oldest time.
	since := time.Unix(0, 0).UTC()
	if last != nil {
		since = last.Until
		recent, err := reader.listIndexes(ctx, since.Add(-recentPeriodCount*w.Period), since)
		if err == nil {
			err = w.repairPeriods(ctx, reader, recent)
		}
		if err != nil {
			return dueTime, err
		}
	}
	return w.writePeriods(ctx, reader, since, last, until, archivedUntil)
}

// writePeriods is WriteDuePeriods for the time from since until until. last, which can be nil, is the index that ends at since.
func (w *Writer) writePeriods(ctx context.Context, reader *Reader, since time.Time, last *archive.IndexName, until, archivedUntil time.Time) (dueTime time.Time, err error) {
	for since.Before(until) {
		name := w.newName(since, slices.MinFunc([]time.Time{w.getPeriodEnd(since), until}, time.Time.Compare))
		if last != nil && !last.Since.Truncate(dayDuration).Equal(since.Truncate(dayDuration)) {
			if err := w.writeDay(ctx, reader, last.Since.Truncate(dayDuration)); err != nil {
				return dueTime, err
			}
			last = nil
		}
		if !name.Until.Before(archivedUntil) {
			return name.Until, nil
		}
		err := w.writePeriod(ctx, reader, name, false)
		missing, isMissing := errors.AsType[*node.MissingWindowError](err)
		hasStart := isMissing && missing.From.Truncate(time.Microsecond).After(since)
		if hasStart && !missing.To.IsZero() {
			name.Until = missing.From.Truncate(time.Microsecond)
			err = w.writePeriod(ctx, reader, name, false)
		}
		switch {
		case err == nil:
			since, last = name.Until, &name
		case isMissing && !hasStart && missing.To.After(since):
			since = missing.To.Add(time.Microsecond - 1).Truncate(time.Microsecond)
		default:
			return dueTime, fmt.Errorf("index the time from %s: %w", archive.FormatTime(since), err)
		}
	}
	return until, nil
}

// findLastIndex returns the valid index that ends last, or nil.
func (w *Writer) findLastIndex(ctx context.Context, reader *Reader) (*archive.IndexName, error) {
	names, err := reader.listValidIndexes(ctx, func(timeline archive.Timeline) ([]archive.IndexName, error) {
		if timeline == w.getTimeline() {
			return timeline.ListLastIndexes(ctx, w.Source.Store)
		}
		return nil, nil
	})
	if err == nil && len(names) == 0 {
		// The last days of an earlier timeline can all be invalid.
		names, err = reader.listIndexes(ctx, time.Time{}, archive.EndOfTime)
	}
	if err != nil || len(names) == 0 {
		return nil, err
	}
	return new(slices.MaxFunc(names, func(a, b archive.IndexName) int { return a.Until.Compare(b.Until) })), nil
}

func newFullQuery(name archive.IndexName) intervals.Query {
	return intervals.Query{UsageQuery: api.UsageQuery{Since: name.Since, Until: name.Until}, NeedsUsage: true, NeedsViolations: true}
}

func (w *Writer) writePeriod(ctx context.Context, reader *Reader, name archive.IndexName, isReplacement bool) error {
	return w.writeIndex(ctx, name, isReplacement, func(output periodOutput) error { return w.replayPeriod(ctx, reader, output) })
}

func (w *Writer) replayPeriod(ctx context.Context, reader *Reader, output periodOutput) error {
	sink := output.newSink(ctx)
	for pass := range w.PassCount {
		// A replay that starts again does so before it reaches the period, unless the archive is damaged within it.
		clusterSinks, hasRepeatedRows := map[string]*clusterSink{}, false
		summary, err := reader.replay(ctx, newFullQuery(output.name), 0, func(clusterName string) bool {
			return int(crc32.ChecksumIEEE([]byte(clusterName))%uint32(w.PassCount)) == pass
		}, func(clusterName string) intervals.Sink {
			hasRepeatedRows = hasRepeatedRows || clusterSinks[clusterName] != nil && clusterSinks[clusterName].hasRows
			clusterSinks[clusterName] = &clusterSink{Sink: sink}
			return clusterSinks[clusterName]
		})
		if err == nil && hasRepeatedRows {
			err = errors.New("the replay has started again from an older checkpoint")
		}
		if err != nil {
			return err
		}
		sink.summary.Add(summary)
	}
	return output.commitSink(ctx, sink)
}

// clusterSink notes whether the recorder of one cluster has passed a row.
type clusterSink struct {
	intervals.Sink
	hasRows bool
}

func (s *clusterSink) AddInterval(row *intervals.Interval) {
	s.hasRows = true
	s.Sink.AddInterval(row)
}

func (s *clusterSink) AddViolation(row *intervals.Violation) {
	s.hasRows = true
	s.Sink.AddViolation(row)
}

// writeDay joins each run of adjacent periods that start in one day, unless that is done.
func (w *Writer) writeDay(ctx context.Context, reader *Reader, dayStart time.Time) error {
	names, err := reader.listIndexes(ctx, dayStart, dayStart.Add(dayDuration))
	if err == nil {
		err = w.repairPeriods(ctx, reader, names)
	}
	if err == nil {
		names, err = reader.listIndexes(ctx, dayStart, dayStart.Add(dayDuration))
	}
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name archive.IndexName) bool { return name.IsOutdated && !w.WritesOutdated })
	var runs [][]archive.IndexName
	var end time.Time
	for _, name := range names {
		switch {
		case name.Since.Before(dayStart) || name.Since.Before(end):
			continue
		case name.IsDay:
			runs = append(runs, nil)
		case name.Since.Equal(end):
			runs[len(runs)-1] = append(runs[len(runs)-1], name)
		default:
			runs = append(runs, []archive.IndexName{name})
		}
		end = name.Until
	}
	for _, run := range runs {
		if len(run) < 2 {
			continue
		}
		name := w.newName(run[0].Since, run[len(run)-1].Until)
		name.IsDay = true
		// Without it, readers use the periods, and replay the damaged one.
		if err := w.writeIndex(ctx, name, false, func(output periodOutput) error { return output.joinPeriods(ctx, reader, run) }); archive.IsContentError(err) {
			w.Source.Warn(fmt.Errorf("cannot index the day %s: %w", dayStart.Format(time.DateOnly), err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (o periodOutput) joinPeriods(ctx context.Context, reader *Reader, run []archive.IndexName) error {
	total, joined := intervals.NewSummary(newFullQuery(o.name)), storedIndex{}
	for _, name := range run {
		summary, stored, err := reader.readIndex(ctx, name, intervals.NewUsageQuery(api.UsageQuery{Since: name.Since, Until: name.Until}))
		if err != nil {
			return err
		}
		total.Add(summary)
		joined.Violations = append(joined.Violations, stored.Violations...)
	}
	return o.commitIndex(ctx, total, joined)
}
