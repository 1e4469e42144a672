package archive

import (
	"context"
	"time"
)

const (
	// MaxClockDifference bounds the difference between the times of two nodes of a cell, each of which is within 5 s of the cell's.
	MaxClockDifference = 10 * time.Second
	// maxShiftedDuration bounds the time for which a clock counts as having been ahead by less than that time. Every scan
	// near its end then also lists its start.
	maxShiftedDuration = checkpointLeadTime
)

// orderedObject is a segment with the fields of Segment that depend on its neighbors.
type orderedObject struct {
	Object
	monotonicTime, maxEntryTime time.Time
	// isShifted says that the clock was ahead, and has been corrected since.
	isShifted bool
}

// orderSegments gives objects, which are sorted, times that never fall within a run of consecutive sequences.
//
// If a step back undoes an earlier jump forward, the clock was ahead in between, and those segments move back by that step.
// After any other step back, time stands still until the clock has caught up.
func orderSegments(objects []Object) []orderedObject {
	ordered := make([]orderedObject, len(objects))
	// run has the attempt with the earliest time of each sequence. A stale leader can upload another one much later.
	var run []*orderedObject
	for index, object := range objects {
		ordered[index] = orderedObject{Object: object, monotonicTime: object.Time}
		if index > 0 && object.Sequence == objects[index-1].Sequence {
			continue
		}
		if index > 0 && object.Sequence > objects[index-1].Sequence+1 {
			run = nil
		}
		if len(run) > 0 && object.Time.Before(run[len(run)-1].monotonicTime) && !undoJump(run, object.Time) {
			ordered[index].monotonicTime = run[len(run)-1].monotonicTime
		}
		run = append(run, &ordered[index])
	}
	for first, index := 0, 1; index < len(ordered); index++ {
		if ordered[index].Sequence != ordered[first].Sequence {
			first = index
			continue
		}
		next := index
		for next < len(ordered)-1 && ordered[next].Sequence == ordered[first].Sequence {
			next++
		}
		if ordered[max(first-1, 0)].isShifted || ordered[first].isShifted || ordered[next].isShifted || ordered[index].Time.Before(ordered[first].monotonicTime) {
			ordered[index].monotonicTime, ordered[index].isShifted = ordered[first].monotonicTime, ordered[first].isShifted
		}
	}
	setMaxEntryTimes(ordered)
	return ordered
}

// IsJumpUndone reports whether the step back from lastAhead to corrected undoes the jump forward from before to firstAhead.
func IsJumpUndone(before, firstAhead, lastAhead, corrected time.Time) bool {
	step := lastAhead.Sub(corrected)
	// The jump is longer than the step by the time between the stamps, in which the nodes may have restarted.
	surplus := firstAhead.Sub(before) - step
	return surplus >= -MaxClockDifference/2 && surplus <= max(MaxClockDifference, step/4) && !before.After(corrected) &&
		lastAhead.Sub(firstAhead) <= max(maxShiftedDuration, step)
}

// undoJump moves the end of run back to corrected, if it starts with a jump forward of about that size.
func undoJump(run []*orderedObject, corrected time.Time) (isUndone bool) {
	last := run[len(run)-1]
	step := last.monotonicTime.Sub(corrected)
	if step <= MaxClockDifference || !last.monotonicTime.Equal(last.Time) {
		return false
	}
	for start := len(run) - 1; start > 0 && last.Time.Sub(run[start].monotonicTime) <= max(maxShiftedDuration, step); start-- {
		before := run[start-1].monotonicTime
		if !IsJumpUndone(before, run[start].monotonicTime, last.Time, corrected) {
			continue
		}
		for _, ahead := range run[start:] {
			if ahead.monotonicTime, ahead.isShifted = ahead.monotonicTime.Add(-step), true; ahead.monotonicTime.Before(before) {
				ahead.monotonicTime = before
			}
		}
		return true
	}
	return false
}

// setMaxEntryTimes uses that the next cut is read after all entries of a segment were committed.
func setMaxEntryTimes(ordered []orderedObject) {
	var nextCutTime time.Time
	for index := len(ordered) - 2; index >= 0; index-- {
		current, next := &ordered[index], &ordered[index+1]
		if next.Sequence != current.Sequence && !next.Time.Equal(current.Time) {
			nextCutTime = next.monotonicTime
		}
		if !nextCutTime.IsZero() {
			if current.maxEntryTime = nextCutTime; current.monotonicTime.After(nextCutTime) {
				current.maxEntryTime = current.monotonicTime
			}
			current.maxEntryTime = current.maxEntryTime.Add(MaxClockDifference)
		}
	}
}

// FindCorrectedJump looks for a clock that was ahead, and that a segment after sequence has corrected within a day after
// at. It returns a time before every entry whose time that correction has changed, or the zero time.
func (t Timeline) FindCorrectedJump(ctx context.Context, store Store, sequence uint64, at time.Time) (time.Time, error) {
	start := &Checkpoint{header: t.newHeader(sequence, at), timeline: t}
	listed, err := start.listSegments(ctx, store, at.Add(day), Object{}, false)
	var before time.Time
	wasShifted := false
	for _, segment := range orderSegments(listed) {
		if !segment.isShifted {
			if wasShifted && segment.Sequence > sequence {
				return before.Add(-MaxClockDifference), err
			}
			before = segment.monotonicTime
		}
		wasShifted = segment.isShifted
	}
	return time.Time{}, err
}
