package incident

import (
	"slices"
	"time"
)

const (
	// minRecurrenceWindow is the least time for which an ended period counts towards a delay.
	minRecurrenceWindow = 10 * time.Minute
	// maxPeriods bounds Timer.Periods. Beyond it, the oldest two become one.
	maxPeriods = 32
)

// instant is the time of an action on two clocks.
type instant struct {
	// Cell is the time of the entry that published its result.
	Cell time.Time `json:"cell,omitzero"`
	// Source is the commit time that it stated, if any.
	Source time.Time `json:"source,omitzero"`
	// Earliest is set if the action was replayed. It was committed after this cell time, and before Source.
	Earliest time.Time `json:"earliest,omitzero"`
}

// measureSince prefers the source's clock, because an action can wait behind a gap or in a backlog.
func (i instant) measureSince(start instant) time.Duration {
	if !i.Source.IsZero() && !start.Source.IsZero() {
		return max(i.Source.Sub(start.Source), 0)
	}
	return max(i.Cell.Sub(start.Cell), 0)
}

// Timer adds up the time for which a breach has stood recently.
type Timer struct {
	Delay time.Duration `json:"delay"`
	// Start is zero while no condition of the breach is active.
	Start instant `json:"start,omitzero"`
	// Periods lists the ended periods, oldest first.
	Periods []period `json:"periods,omitempty"`
	// MaxReplayedDuration is the longest that an ended period with a replayed start may have lasted.
	MaxReplayedDuration time.Duration `json:"max_replayed_duration,omitempty"`
	// HasReplayedEnd says that an ended period may have been shorter than its Duration.
	HasReplayedEnd bool `json:"has_replayed_end,omitempty"`
}

type period struct {
	End      time.Time     `json:"end"`
	Duration time.Duration `json:"duration"`
}

func (t *Timer) isRunning() bool { return !t.Start.Cell.IsZero() }

func (t *Timer) setRunning(isRunning bool, at instant) {
	if isRunning == t.isRunning() {
		return
	}
	if isRunning {
		t.Start = at
		return
	}
	t.Periods = slices.DeleteFunc(t.Periods, func(ended period) bool { return !t.isRecent(ended, at.Cell) })
	if len(t.Periods) == maxPeriods {
		t.Periods[1].Duration += t.Periods[0].Duration
		t.Periods = slices.Delete(t.Periods, 0, 1)
	}
	t.Periods = append(t.Periods, period{at.Cell, at.measureSince(t.Start)})
	if !t.Start.Earliest.IsZero() {
		t.MaxReplayedDuration = max(t.MaxReplayedDuration, at.Cell.Sub(t.Start.Earliest))
	}
	t.HasReplayedEnd = t.HasReplayedEnd || !at.Earliest.IsZero()
	t.Start = instant{}
}

func (t *Timer) isRecent(ended period, now time.Time) bool {
	return now.Sub(ended.End) < t.getRecurrenceWindow()
}

func (t *Timer) getRecurrenceWindow() time.Duration { return max(minRecurrenceWindow, 10*t.Delay) }

// hasRunOut reports whether the breach has stood for its delay, in a cluster that is checked up to checkedAt.
func (t *Timer) hasRunOut(checkedAt time.Time) bool {
	var total time.Duration
	if t.isRunning() {
		total = max(checkedAt.Sub(t.Start.Cell), 0)
	}
	for _, ended := range t.Periods {
		if t.isRecent(ended, checkedAt) {
			total += ended.Duration
		}
	}
	return total >= t.Delay
}

// mayHaveRunOut reports whether the breach has ended, and may have stood for its delay while the source was down.
func (t *Timer) mayHaveRunOut() bool {
	return !t.isRunning() && t.MaxReplayedDuration > 0 && t.MaxReplayedDuration >= t.Delay
}

// isObsolete reports whether nothing counts towards the delay any more.
func (t *Timer) isObsolete(now time.Time) bool {
	return !t.isRunning() && !slices.ContainsFunc(t.Periods, func(ended period) bool { return t.isRecent(ended, now) })
}

// findDeadline returns a time before which hasRunOut, mayHaveRunOut and isObsolete are false.
func (t *Timer) findDeadline() time.Time {
	remaining, lastEnd := t.Delay, time.Time{}
	for _, ended := range t.Periods {
		remaining -= ended.Duration
		if ended.End.After(lastEnd) {
			lastEnd = ended.End
		}
	}
	switch {
	case remaining <= 0 || t.mayHaveRunOut():
		return time.Time{}
	case t.isRunning():
		return t.Start.Cell.Add(remaining)
	}
	return lastEnd.Add(t.getRecurrenceWindow())
}
