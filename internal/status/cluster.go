package status

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/evaluator"
)

const maxWaitingMarks = 16

// waitingMark says that the versions up to version, and above the preceding mark, became known after knownAfter.
type waitingMark struct {
	version    int64
	knownAfter time.Duration
}

type cluster struct {
	shards []int
	chain  evaluator.ChainState
	// waiting dates the versions above the end of the chain, oldest first. Without it, the brief gaps of ordinary
	// reordering would make a busy cluster unchecked most of the time.
	waiting []waitingMark
	// heartbeatAfter is a lower bound of the arrival of the newest heartbeat.
	heartbeatAfter time.Duration
}

// update takes the chain state after a cut, none of whose input was acknowledged before acknowledgedAfter.
func (c *cluster) update(chain evaluator.ChainState, hasHeartbeat bool, acknowledgedAfter time.Duration) {
	c.waiting = slices.DeleteFunc(c.waiting, func(mark waitingMark) bool { return mark.version <= chain.End })
	switch last := len(c.waiting) - 1; {
	case chain.Highest <= chain.End:
		c.waiting = c.waiting[:0]
	case last >= 0 && (c.waiting[last].knownAfter == acknowledgedAfter || len(c.waiting) == maxWaitingMarks):
		c.waiting[last].version = chain.Highest
	case last < 0 || c.waiting[last].version < chain.Highest:
		c.waiting = append(c.waiting, waitingMark{chain.Highest, acknowledgedAfter})
	}
	c.chain = chain
	if hasHeartbeat {
		c.heartbeatAfter = acknowledgedAfter
	}
}

// findReason returns why the cluster is unchecked on a node that has quorum and has caught up, or "" if it is
// current. Its shards are published up to publishedAt.
func (c *cluster) findReason(chain evaluator.ChainState, publishedAt, now time.Duration) api.Reason {
	checkedAt := publishedAt
	if len(c.waiting) > 0 {
		checkedAt = min(checkedAt, c.waiting[0].knownAfter)
	}
	isLate, isSilent := now-checkedAt > MaxProofAge, now-c.heartbeatAfter > MaxHeartbeatAge
	switch {
	case chain.NeedsSnapshot:
		return api.ReasonNeedsSnapshot
	case chain.Gap && (isLate || isSilent):
		return api.ReasonGap
	case isLate:
		return api.ReasonBehind
	case isSilent:
		return api.ReasonSourceSilent
	default:
		return ""
	}
}
