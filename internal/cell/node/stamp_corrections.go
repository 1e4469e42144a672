package node

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// clockStep is a difference of over archive.MaxClockDifference between the stamp of the entry at index and the preceding one.
type clockStep struct {
	index         uint64
	before, after time.Time
}

func (s clockStep) getSize() time.Duration { return s.after.Sub(s.before) }

func (s clockStep) isLarge() bool { return s.getSize().Abs() > archive.MaxClockDifference }

// stampCorrection says that the clock was ahead from the entry of jump until that of undo.
type stampCorrection struct{ jump, undo clockStep }

// findCorrections matches each step back with the last jump forward that it undoes. steps is in the order of the log.
func findCorrections(steps []clockStep) (corrections []stampCorrection) {
	var jumps []clockStep
	for _, step := range steps {
		if step.getSize() > 0 {
			jumps = append(jumps, step)
			continue
		}
		for index, jump := range slices.Backward(jumps) {
			if archive.IsJumpUndone(jump.before, jump.after, step.before, step.after) {
				// A correction within this one would move its entries twice.
				corrections = slices.DeleteFunc(corrections, func(inner stampCorrection) bool { return inner.jump.index > jump.index })
				corrections, jumps = append(corrections, stampCorrection{jump, step}), jumps[:index]
				break
			}
		}
	}
	// After an outage, a paused proposer and a clock that is behind also step back. But the stamps then return for good.
	for index, correction := range slices.Backward(corrections) {
		undo := correction.undo
		if slices.ContainsFunc(jumps, func(jump clockStep) bool {
			isImmediate := !(clockStep{before: undo.after, after: jump.before}).isLarge() && jump.after.After(undo.before.Add(-archive.MaxClockDifference))
			return jump.index > undo.index && (isImmediate || (jump.getSize()+undo.getSize()).Abs() <= archive.MaxClockDifference)
		}) {
			corrections, jumps = slices.Delete(corrections, index, index+1), append(jumps, correction.jump)
		}
	}
	return corrections
}

// stampCorrector moves the stamps of one log back where the clock was ahead, as the cuts of the archive do for its replays.
// It reads ahead only from the first jump on, so a log without a pause is read once.
type stampCorrector struct {
	group int
	// readEntries returns the entries from index on, or io.EOF.
	readEntries func(index uint64) ([]replica.Entry, error)
	// previous is the last stamp, or the time of the checkpoint. It can be zero.
	previous    time.Time
	isScanned   bool
	corrections []stampCorrection
}

// correctStamp takes the entries in order. c can be nil.
func (c *stampCorrector) correctStamp(index uint64, stamp time.Time) (time.Time, error) {
	if c == nil {
		return stamp, nil
	}
	if !c.isScanned && !c.previous.IsZero() && stamp.Sub(c.previous) > archive.MaxClockDifference {
		steps, err := c.listSteps(index)
		if err != nil {
			return stamp, err
		}
		c.isScanned, c.corrections = true, findCorrections(steps)
	}
	c.previous = stamp
	for len(c.corrections) > 0 && c.corrections[0].undo.index <= index {
		c.corrections = c.corrections[1:]
	}
	if len(c.corrections) > 0 && c.corrections[0].jump.index <= index {
		return stamp.Add(c.corrections[0].undo.getSize()), nil
	}
	return stamp, nil
}

// listSteps returns those from the entry at index until the end of the log.
func (c *stampCorrector) listSteps(index uint64) (steps []clockStep, _ error) {
	for previous := c.previous; ; {
		entries, err := c.readEntries(index)
		if errors.Is(err, io.EOF) {
			return steps, nil
		}
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if len(entry.Data) > 0 {
				stamp, err := parseEntryTime(c.group, entry.Data)
				if err != nil {
					return nil, err
				}
				if step := (clockStep{index, previous, stamp}); step.isLarge() {
					steps = append(steps, step)
				}
				previous = stamp
			}
			index++
		}
	}
}
