package control

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/evaluator"
)

// GapTimer holds, by cluster, how long a gap has made no progress while the checker was healthy. Every node runs
// one, so that a change of leader does not restart it.
type GapTimer map[string]GapAge

// GapAge is the counted age of one gap.
type GapAge struct {
	ChainEnd     int64         `json:"chain_end"`
	TimeoutCount int64         `json:"timeout_count,omitempty"`
	Age          time.Duration `json:"age"`
}

// Advance returns the timer for the open gaps after healthyTime more has passed, and the gaps that have reached
// timeout. A gap whose chain end or timeout count has changed starts again at 0. It does not modify the receiver.
func (t GapTimer) Advance(open []evaluator.Gap, healthyTime, timeout time.Duration) (next GapTimer, expired []evaluator.Gap) {
	next = make(GapTimer, len(open))
	for _, gap := range open {
		current := GapAge{ChainEnd: gap.ChainEnd, TimeoutCount: gap.TimeoutCount}
		if previous, found := t[gap.Cluster]; found && previous.ChainEnd == gap.ChainEnd && previous.TimeoutCount == gap.TimeoutCount {
			current.Age = previous.Age + healthyTime
		}
		next[gap.Cluster] = current
		if healthyTime > 0 && current.Age >= timeout {
			expired = append(expired, gap)
		}
	}
	return next, expired
}
