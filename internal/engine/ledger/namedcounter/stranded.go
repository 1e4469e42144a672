package namedcounter

import "github.com/to-harbor/plimsoll/action"

// Timers measures how long each counter of action.FamilyStranded has had a holder.
type Timers interface {
	// SetTimer starts the timer of counter unless it is running, or stops it.
	SetTimer(counter string, isRunning bool)
	HasTimerExpired(counter string) bool
}

// TouchStrandedCounter makes the next FinishAction evaluate the counter called name, whose timer has expired.
func (s *Set) TouchStrandedCounter(name string) {
	if target := s.findCounter(action.FamilyStranded, name); target != 0 {
		s.touchCounter(target)
	}
}

func (s *Set) updateTimer(target handle) {
	if touched := s.counters.Get(target); touched.getFamily() == action.FamilyStranded {
		s.timers.SetTimer(s.getName(target), touched.holders.Len() > 0)
	}
}

func (v *counterView) IsOverdue() bool { return v.set.timers.HasTimerExpired(v.set.getName(v.target)) }
