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
)

// prefetchCount is the number of segments that a scan reads at a time.
const prefetchCount = 16

// EndOfTime selects all objects.
var EndOfTime = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// ListCheckpoints yields the checkpoints up to until, newest first.
func (t Timeline) ListCheckpoints(ctx context.Context, store Store, until time.Time) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		days, err := t.listDays(ctx, store)
		for index := len(days) - 1; err == nil && index >= 0; index-- {
			if days[index].After(until) {
				continue
			}
			var objects []Object
			objects, err = t.listObjects(ctx, store, days[index], checkpointDirectory)
			for _, object := range slices.Backward(objects) {
				if !object.Time.After(until) && !yield(object, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(Object{}, err)
		}
	}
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
	objects, err := c.listSegments(ctx, store, until)
	if err != nil {
		return err
	}
	if objects, err = c.skipCoveredSegments(ctx, store, objects); err != nil {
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

// listSegments returns all that c may need, by Sequence.
func (c *Checkpoint) listSegments(ctx context.Context, store Store, until time.Time) (objects []Object, err error) {
	days, err := c.timeline.listDays(ctx, store)
	for index := 0; err == nil && index < len(days) && !days[index].After(until); index++ {
		// The position of a checkpoint precedes its time by a few of the node's checkpoint intervals.
		if index == len(days)-1 || days[index+1].After(c.Time.Add(-day/4)) {
			var listed []Object
			listed, err = c.timeline.listObjects(ctx, store, days[index], segmentDirectory)
			objects = append(objects, listed...)
		}
	}
	slices.SortStableFunc(objects, func(a, b Object) int { return cmp.Compare(a.Sequence, b.Sequence) })
	// The cell's time can step back, so an earlier segment may have a later time.
	for len(objects) > 0 && objects[len(objects)-1].Time.After(until) {
		objects = objects[:len(objects)-1]
	}
	return objects, err
}

// skipCoveredSegments searches backwards, in doubling steps, for a segment that starts before c in every group.
func (c *Checkpoint) skipCoveredSegments(ctx context.Context, store Store, objects []Object) ([]Object, error) {
	end := sort.Search(len(objects), func(index int) bool { return objects[index].Sequence > c.Sequence })
	if c.IsStandalone {
		// Another leader may have continued the logs under the number of c.
		for end > 0 && objects[end-1].Sequence == c.Sequence && objects[end-1].Time.After(c.Time) {
			end--
		}
		return objects[end:], nil
	}
	for distance := 1; distance < end; distance *= 2 {
		segment, err := c.timeline.getSegment(ctx, store, objects[end-distance])
		if err != nil && !IsContentError(err) {
			return nil, err
		}
		if err == nil && continuesIndexes(segment, c.Indexes) {
			// The next segment may continue another attempt of the same number.
			return objects[slices.IndexFunc(objects, func(object Object) bool { return object.Sequence == segment.Sequence }):], nil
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
func (t Timeline) fetchSegments(ctx context.Context, store Store, objects []Object) iter.Seq[fetchedSegment] {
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
					segment, err := t.getSegment(ctx, store, object)
					result <- fetchedSegment{object, segment, err}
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
