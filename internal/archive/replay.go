package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"
)

// prefetchCount is the number of segments that a scan reads at a time.
const prefetchCount = 16

// EndOfTime selects all objects.
var EndOfTime = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// ListCheckpoints yields the checkpoints up to until, newest first. For EndOfTime only their sequences decide that, because
// a clock that was wrong has left checkpoints in other days.
func (t Timeline) ListCheckpoints(ctx context.Context, store Store, until time.Time) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		days, err := t.listDays(ctx, store)
		days = slices.DeleteFunc(days, func(dayStart time.Time) bool { return dayStart.After(until) })
		for err == nil && len(days) > 0 {
			first := len(days) - 1
			if until.Equal(EndOfTime) {
				first = 0
			}
			var objects []Object
			objects, err = t.listCheckpointsOfDays(ctx, store, days[first:])
			for _, object := range slices.Backward(objects) {
				if !object.Time.After(until) && !yield(object, nil) {
					return
				}
			}
			days = days[:first]
		}
		if err != nil {
			yield(Object{}, err)
		}
	}
}

// listCheckpointsOfDays returns them by Sequence, or none with an error.
func (t Timeline) listCheckpointsOfDays(ctx context.Context, store Store, days []time.Time) ([]Object, error) {
	objects, err := listInParallel(days, func(dayStart time.Time) ([]Object, error) {
		return t.listObjects(ctx, store, dayStart, checkpointDirectory)
	})
	slices.SortStableFunc(objects, compareObjects)
	return objects, err
}

// listInParallel returns the concatenated results of list, or none with an error.
func listInParallel[T any](days []time.Time, list func(dayStart time.Time) ([]T, error)) ([]T, error) {
	lists := make([][]T, len(days))
	var requests errgroup.Group
	requests.SetLimit(prefetchCount)
	for index, dayStart := range days {
		requests.Go(func() (err error) {
			lists[index], err = list(dayStart)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(lists...), nil
}

// ListCheckpointsAfter returns the checkpoints after after, oldest first, up to the end of the day after the first one.
func (t Timeline) ListCheckpointsAfter(ctx context.Context, store Store, after time.Time) (objects []Object, err error) {
	days, err := t.listDays(ctx, store)
	for index, dayCount := 0, 0; err == nil && index < len(days) && dayCount < 2; index++ {
		if days[index].Add(day).After(after) {
			var listed []Object
			listed, err = t.listObjects(ctx, store, days[index], checkpointDirectory)
			if objects = append(objects, slices.DeleteFunc(listed, func(object Object) bool { return !object.Time.After(after) })...); len(objects) > 0 {
				dayCount++
			}
		}
	}
	return objects, err
}

// GapError says that the logs which continue a checkpoint end before the archive does.
type GapError struct {
	// CompleteUntil is the time up to which they are complete. It is zero if the checkpoint itself needs what is missing.
	CompleteUntil time.Time
	Cause         error
}

func (e *GapError) Error() string { return e.Cause.Error() }
func (e *GapError) Unwrap() error { return e.Cause }

// ScanLog passes visit the segments that continue c, through the last one up to until. Each starts exactly where the one
// before has ended. It returns a GapError if an entry is missing, or else the first error of visit or of the store.
func (c *Checkpoint) ScanLog(ctx context.Context, store Store, until time.Time, visit func(*Segment) error) error {
	return c.ScanLogThrough(ctx, store, until, nil, visit)
}

// ScanLogThrough is ScanLog, except that the logs end exactly at lastIndexes, unless that is nil. Those are the ends of an
// earlier scan up to until. A time alone does not repeat that scan, because an upload can finish after it.
func (c *Checkpoint) ScanLogThrough(ctx context.Context, store Store, until time.Time, lastIndexes []uint64, visit func(*Segment) error) error {
	// The marker is read first, so the listing has its segment.
	end, err := c.timeline.findEndMarker(ctx, store)
	if err != nil {
		return err
	}
	needsEnd := until.Equal(EndOfTime) || lastIndexes != nil
	if !needsEnd && (end.Time.After(until) || end.Time.Before(c.Time)) {
		end = Object{}
	}
	listed, err := c.listSegments(ctx, store, until, end, needsEnd)
	if err != nil {
		return err
	}
	objects, err := c.skipCoveredSegments(ctx, store, orderSegments(listed))
	if err != nil {
		return err
	}
	scan := logScan{start: c, indexes: slices.Clone(c.Indexes)}
	if c.IsStandalone {
		scan.sequence, scan.completeUntil = c.Sequence, c.Time
	}
	for fetched := range c.timeline.fetchSegments(ctx, store, objects) {
		if IsContentError(fetched.err) {
			// Another attempt may have uploaded the same entries.
			scan.damage, scan.damagedSequence = cmp.Or(scan.damage, fetched.err), fetched.object.Sequence
			continue
		}
		if fetched.err != nil {
			return fetched.err
		}
		if endsAfter(fetched.segment, lastIndexes) {
			continue
		}
		trimmed, err := scan.addSegment(fetched.segment)
		if err != nil {
			return &GapError{scan.completeUntil, err}
		}
		if err := visit(trimmed); err != nil {
			return err
		}
	}
	if scan.damagedSequence > scan.sequence || scan.sequence < c.Sequence {
		return &GapError{scan.completeUntil, scan.describeGap(c.Sequence + 1)}
	}
	if lastIndexes == nil && scan.sequence < end.Sequence {
		return &GapError{scan.completeUntil, fmt.Errorf("the end of timeline %s is %w: its logs stop after segment %d, but it has archived number %d, of %s",
			c.timeline, ErrMissing, scan.sequence, end.Sequence, FormatTime(end.Time))}
	}
	if lastIndexes != nil && !slices.Equal(scan.indexes, lastIndexes) {
		return fmt.Errorf("the state with the log indexes %d is %w: the logs of timeline %s end at %d", lastIndexes, ErrMissing, c.timeline, scan.indexes)
	}
	return nil
}

// endsAfter reports whether segment has an entry after lastIndexes, which can be nil.
func endsAfter(segment *Segment, lastIndexes []uint64) bool {
	for group, position := range segment.Positions.Groups {
		if group < len(lastIndexes) && position.Index > lastIndexes[group] {
			return true
		}
	}
	return false
}

// skipCoveredSegments searches backwards, in doubling steps, for a segment that starts before c in every group.
func (c *Checkpoint) skipCoveredSegments(ctx context.Context, store Store, objects []orderedObject) ([]orderedObject, error) {
	end := sort.Search(len(objects), func(index int) bool { return objects[index].Sequence > c.Sequence })
	if c.IsStandalone {
		// Another leader may have continued the logs under the number of c.
		for end > 0 && objects[end-1].Sequence == c.Sequence && objects[end-1].Time.After(c.Time) {
			end--
		}
		return objects[end:], nil
	}
	for distance := 1; distance < end; distance *= 2 {
		segment, err := c.timeline.getSegment(ctx, store, objects[end-distance].Object)
		if err != nil && !IsContentError(err) {
			return nil, err
		}
		if err == nil && continuesIndexes(segment, c.Indexes) {
			// The next segment may continue another attempt of the same number.
			return objects[slices.IndexFunc(objects, func(object orderedObject) bool { return object.Sequence == segment.Sequence }):], nil
		}
	}
	return objects, nil
}

// continuesIndexes reports whether no entry lies between indexes and segment.
func continuesIndexes(segment *Segment, indexes []uint64) bool {
	for group := range segment.Entries {
		if len(segment.Entries) != len(indexes) || segment.GetPreviousIndex(group) > indexes[group] {
			return false
		}
	}
	return len(segment.Entries) > 0
}

type fetchedSegment struct {
	object  Object
	segment *Segment
	err     error
}

// fetchSegments yields objects in their order.
func (t Timeline) fetchSegments(ctx context.Context, store Store, objects []orderedObject) iter.Seq[fetchedSegment] {
	return func(yield func(fetchedSegment) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var started []chan fetchedSegment
		defer func() {
			cancel()
			for _, result := range started {
				<-result
			}
		}()
		for len(objects) > 0 || len(started) > 0 {
			for ; len(objects) > 0 && len(started) < prefetchCount; objects = objects[1:] {
				object, result := objects[0], make(chan fetchedSegment, 1)
				started = append(started, result)
				go func() {
					segment, err := t.getSegment(ctx, store, object.Object)
					if err == nil {
						segment.MonotonicTime, segment.MaxEntryTime = object.monotonicTime, object.maxEntryTime
					}
					result <- fetchedSegment{object.Object, segment, err}
				}()
			}
			next := <-started[0]
			if started = started[1:]; !yield(next) {
				return
			}
		}
	}
}

// logScan joins segments into contiguous logs.
type logScan struct {
	start   *Checkpoint
	indexes []uint64
	// sequence is that of the last segment, and recent has the segments of that number and the one before.
	sequence      uint64
	recent        []*Segment
	completeUntil time.Time
	// damage is that of the first unreadable segment after sequence, and damagedSequence the number of the last.
	damage          error
	damagedSequence uint64
}

// addSegment returns the entries of segment that are new. The position of a group without any can be out of date.
func (s *logScan) addSegment(segment *Segment) (*Segment, error) {
	if !continuesIndexes(segment, s.indexes) {
		return nil, s.describeGap(segment.Sequence)
	}
	s.recent = slices.DeleteFunc(s.recent, func(earlier *Segment) bool { return earlier.Sequence+1 < segment.Sequence })
	if slices.ContainsFunc(s.recent, func(earlier *Segment) bool { return haveConflict(earlier, segment) }) {
		return nil, fmt.Errorf("segment %d of timeline %s is %w: it contradicts another one, as if all disks of the cell had been rolled back",
			segment.Sequence, s.start.timeline, ErrForeign)
	}
	s.recent = append(s.recent, segment)
	trimmed := *segment
	trimmed.Entries = slices.Clone(segment.Entries)
	for group, entries := range segment.Entries {
		trimmed.Entries[group] = entries[min(s.indexes[group]-segment.GetPreviousIndex(group), uint64(len(entries))):]
		s.indexes[group] += uint64(len(trimmed.Entries[group]))
	}
	if s.sequence = segment.Sequence; s.sequence >= s.damagedSequence {
		s.damage = nil
	}
	if !segment.IsPartial && segment.Sequence >= s.start.Sequence {
		s.completeUntil = segment.Time
	}
	return &trimmed, nil
}

func haveConflict(a, b *Segment) bool {
	for group := range a.Entries {
		startA, startB := a.GetPreviousIndex(group), b.GetPreviousIndex(group)
		for index := max(startA, startB); index < min(a.Positions.Groups[group].Index, b.Positions.Groups[group].Index); index++ {
			if !bytes.Equal(a.Entries[group][index-startA], b.Entries[group][index-startB]) {
				return true
			}
		}
	}
	return false
}

func (s *logScan) describeGap(nextSequence uint64) error {
	switch {
	case s.damage != nil:
		return s.damage
	case s.sequence == 0:
		return fmt.Errorf("log entries before segment %d of timeline %s are %w", nextSequence, s.start.timeline, ErrMissing)
	default:
		return fmt.Errorf("log entries between segments %d and %d of timeline %s are %w", s.sequence, nextSequence, s.start.timeline, ErrMissing)
	}
}
