package control

import (
	"maps"
	"time"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// GapTimer holds, by epoch, how long a gap has made no progress while the cell could have filled it. Every node runs
// one, so that a change of leader does not restart it.
type GapTimer map[string]GapAge

// GapAge is the counted age of one gap.
type GapAge struct {
	ChainEnd     int64         `json:"chain_end"`
	TimeoutCount int64         `json:"timeout_count,omitempty"`
	Age          time.Duration `json:"age"`
}

// Merge returns t with the higher ages that other has for the same gaps. It does not modify the receiver.
func (t GapTimer) Merge(other GapTimer) GapTimer {
	merged := maps.Clone(t)
	for name, gap := range other {
		if own, found := t[name]; found && own.ChainEnd == gap.ChainEnd && own.TimeoutCount == gap.TimeoutCount && own.Age < gap.Age {
			merged[name] = gap
		}
	}
	return merged
}

// OpenGap is a published gap.
type OpenGap struct {
	cluster.GapTimeout
	// IsTimed is false while the missing action may be one that the cell has refused or not evaluated yet.
	IsTimed bool
}

// Advance returns the timer for the open gaps after elapsed more time, and the gaps that have reached timeout. A gap
// whose chain end or timeout count has changed starts again at 0. It does not modify the receiver.
func (t GapTimer) Advance(open []OpenGap, elapsed, timeout time.Duration) (next GapTimer, expired []cluster.GapTimeout) {
	next = make(GapTimer, len(open))
	for _, gap := range open {
		current := GapAge{ChainEnd: gap.ChainEnd, TimeoutCount: gap.TimeoutCount}
		if previous, found := t[gap.Cluster]; found && previous.ChainEnd == gap.ChainEnd && previous.TimeoutCount == gap.TimeoutCount {
			current.Age = previous.Age
			if gap.IsTimed {
				current.Age += elapsed
			}
		}
		next[gap.Cluster] = current
		if gap.IsTimed && current.Age >= timeout {
			expired = append(expired, gap.GapTimeout)
		}
	}
	return next, expired
}
