package recorder

import (
	"math"
	"time"
)

// schedule says when the actions of one source are due. It does not slow down when the cell does.
type schedule struct {
	// periods holds the constant-rate periods that still have an action to give, oldest first.
	periods []period
	// backlogCount is the number of further actions that are due whenever the source can send them.
	backlogCount int
}

// period has one action due at each of next, next+interval and so on, before end.
type period struct{ next, interval, end time.Duration }

func (s *schedule) setRate(now time.Duration, actionsPerSecond float64) {
	if count := len(s.periods); count > 0 {
		s.periods[count-1].end = min(s.periods[count-1].end, now)
	}
	if actionsPerSecond > 0 {
		s.periods = append(s.periods, period{now, time.Duration(float64(time.Second) / actionsPerSecond), math.MaxInt64})
	}
}

func (s *schedule) findDuePeriod(now time.Duration) *period {
	for len(s.periods) > 0 && s.periods[0].next >= s.periods[0].end {
		s.periods = s.periods[1:]
	}
	if len(s.periods) == 0 || s.periods[0].next > now {
		return nil
	}
	return &s.periods[0]
}

func (s *schedule) hasDueAction(now time.Duration) bool {
	return s.backlogCount > 0 || s.findDuePeriod(now) != nil
}

// takeDueTime removes the oldest due action from the schedule and returns its due time, or now if there is none.
func (s *schedule) takeDueTime(now time.Duration) time.Duration {
	due := s.findDuePeriod(now)
	if due == nil {
		s.backlogCount = max(0, s.backlogCount-1)
		return now
	}
	due.next += due.interval
	return due.next - due.interval
}
