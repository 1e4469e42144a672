package archive

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// checkpointLeadTime bounds the time by which the position of a checkpoint precedes its own, which is a few of the
	// node's checkpoint intervals. checkpointLeadCount is half of that in segments.
	checkpointLeadTime  = day / 4
	checkpointLeadCount = 5400
)

func compareObjects(a, b Object) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), a.Time.Compare(b.Time))
}

// segmentList collects the segments that continue a checkpoint. Only their sequences order them. Their days say where to look first.
type segmentList struct {
	start *Checkpoint
	store Store
	// objects is sorted, and has the segments of listedDays.
	objects                  []Object
	listedDays, unlistedDays []time.Time
}

// listSegments returns all that c may need, by Sequence. With needsEnd it includes the last one of the timeline, whatever its
// time. end is the result of findEndMarker, or the zero Object.
func (c *Checkpoint) listSegments(ctx context.Context, store Store, until time.Time, end Object, needsEnd bool) ([]Object, error) {
	days, err := c.timeline.listDays(ctx, store)
	if err != nil {
		return nil, err
	}
	list := segmentList{start: c, store: store}
	for index, dayStart := range days {
		isNear := !dayStart.After(until) && (index == len(days)-1 || days[index+1].After(c.Time.Add(-checkpointLeadTime)))
		switch {
		case isNear || end.Sequence > 0 && dayStart.Equal(end.Time.Truncate(day)):
			err = list.addDay(ctx, dayStart, 0, 0)
		case needsEnd && end.Sequence == 0:
			// Without a marker, any day can have the end.
			err = list.addDay(ctx, dayStart, c.getFirstUsefulSequence(), 0)
		default:
			list.unlistedDays = append(list.unlistedDays, dayStart)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := list.addPrecedingDays(ctx); err != nil {
		return nil, err
	}
	if err := list.fillGaps(ctx, until); err != nil {
		return nil, err
	}
	objects := list.objects
	// The cell's time can step back, so an earlier segment may have a later time.
	for len(objects) > 0 && objects[len(objects)-1].Time.After(until) {
		objects = objects[:len(objects)-1]
	}
	return objects, nil
}

func (c *Checkpoint) getFirstUsefulSequence() uint64 {
	return c.Sequence - min(c.Sequence, checkpointLeadCount)
}

// addDay adds the segments of a day from firstSequence on. Unless endSequence is 0, it adds only those before that.
func (l *segmentList) addDay(ctx context.Context, dayStart time.Time, firstSequence, endSequence uint64) error {
	listed, err := l.start.timeline.listObjects(ctx, l.store, dayStart, segmentDirectory)
	listed = slices.DeleteFunc(listed, func(object Object) bool {
		return object.Sequence < firstSequence || endSequence > 0 && object.Sequence >= endSequence
	})
	if len(listed) > 0 {
		l.objects, l.listedDays = append(l.objects, listed...), append(l.listedDays, dayStart)
		slices.SortStableFunc(l.objects, compareObjects)
	}
	return err
}

// addPrecedingDays goes back until the list starts well before the checkpoint, whose files can be from before a long downtime.
func (l *segmentList) addPrecedingDays(ctx context.Context) error {
	firstSequence := l.start.getFirstUsefulSequence()
	for index := len(l.unlistedDays) - 1; index >= 0 && !l.start.IsStandalone && (len(l.objects) == 0 || l.objects[0].Sequence > firstSequence); index-- {
		if dayStart := l.unlistedDays[index]; dayStart.Before(l.start.Time) {
			l.unlistedDays = slices.Delete(l.unlistedDays, index, index+1)
			if err := l.addDay(ctx, dayStart, 0, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// fillGaps lists further days while a sequence is absent. A wrong clock writes to the outermost days, so they come first.
func (l *segmentList) fillGaps(ctx context.Context, until time.Time) error {
	// A standalone checkpoint takes a sequence that has no segment.
	checkpointSequences := map[uint64]bool{l.start.Sequence: l.start.IsStandalone}
	for len(l.unlistedDays) > 0 {
		firstSequence, endSequence := l.findGaps(until, checkpointSequences)
		switch {
		case endSequence == 0:
			return nil
		case len(l.listedDays) > 0:
			checkpoints, err := l.start.timeline.listCheckpointsOfDays(ctx, l.store, l.listedDays)
			if err != nil {
				return err
			}
			for _, object := range checkpoints {
				checkpointSequences[object.Sequence] = true
			}
			l.listedDays = nil
		default:
			slices.Reverse(l.unlistedDays)
			if err := l.addDay(ctx, l.unlistedDays[0], firstSequence, endSequence); err != nil {
				return err
			}
			l.unlistedDays = l.unlistedDays[1:]
		}
	}
	return nil
}

// findGaps returns the span of the absent sequences that follow a time up to until, or within which the time steps back
// before the checkpoint. Only those show whether the clock was behind at it. endSequence is 0 if there are none.
func (l *segmentList) findGaps(until time.Time, checkpointSequences map[uint64]bool) (firstSequence, endSequence uint64) {
	previous := Object{Sequence: l.start.Sequence, Time: l.start.Time}
	for _, object := range l.objects {
		absent := previous.Sequence + 1
		for checkpointSequences[absent] {
			absent++
		}
		isNeeded := object.Sequence > l.start.getFirstUsefulSequence()
		if previous.Time.After(until) {
			isNeeded = object.Sequence <= l.start.Sequence && object.Time.Before(previous.Time)
		}
		if absent < object.Sequence && isNeeded {
			firstSequence, endSequence = cmp.Or(firstSequence, absent), object.Sequence
		}
		previous = object
	}
	return firstSequence, endSequence
}
