package status

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const (
	maxWaitingMarks = 16
	// maxActionAge is the age up to which an action shows that its source is running. A source that stops has sent its
	// last action within a second of its last heartbeat, and so goes from current to silent.
	maxActionAge = MaxHeartbeatAge - 2*time.Second
)

// waitingMark says that the versions up to version, and above the preceding mark, became known after knownAfter.
type waitingMark struct {
	version    int64
	knownAfter time.Duration
}

// epoch is the published state of one epoch of a cluster.
type epoch struct {
	name  string
	owner *clusterState
	chain cluster.ChainState
	// waiting dates the versions above the end of the chain, oldest first. Without it, the brief gaps of ordinary
	// reordering would make a busy cluster unchecked most of the time.
	waiting []waitingMark
	// heartbeatAfter is a lower bound of the arrival of the newest heartbeat.
	heartbeatAfter time.Duration
	// advancedAfter is the same for the newest action that extended the chain.
	advancedAfter time.Duration
}

// update takes the chain state after a result, none of whose input was acknowledged before acknowledgedAfter.
func (e *epoch) update(chain cluster.ChainState, heartbeatAfter, acknowledgedAfter time.Duration) {
	knownAfter := acknowledgedAfter
	if acknowledgedAfter-e.heartbeatAfter > MaxHeartbeatAge {
		// Nothing shows that the chain was complete before, as after a restore or a move. The gap can be of any age.
		knownAfter = Never
	}
	for index := range e.waiting {
		e.waiting[index].version = min(e.waiting[index].version, chain.Highest) // A source can retract a version.
	}
	e.waiting = slices.DeleteFunc(e.waiting, func(mark waitingMark) bool { return mark.version <= chain.End })
	switch last := len(e.waiting) - 1; {
	case chain.Highest <= chain.End:
		e.waiting = e.waiting[:0]
	case last >= 0 && (e.waiting[last].knownAfter == knownAfter || len(e.waiting) == maxWaitingMarks):
		e.waiting[last].version = chain.Highest
	case last < 0 || e.waiting[last].version < chain.Highest:
		e.waiting = append(e.waiting, waitingMark{chain.Highest, knownAfter})
	}
	if chain.End > e.chain.End {
		e.advancedAfter = acknowledgedAfter
	}
	e.chain = chain
	e.heartbeatAfter = max(e.heartbeatAfter, heartbeatAfter)
}

// epochView is what decides the status of an epoch, besides its state in the verdict store and the time.
type epochView struct {
	name string
	// checkedAt is a time such that each input from before it has a published result, and waits behind no gap.
	checkedAt, heartbeatAfter, advancedAfter time.Duration
	shard                                    int
	isDisputed, isFenced                     bool
	// deletedEpoch includes ClusterProgress.LocalDeletedEpoch.
	deletedEpoch int
}

// buildView takes a time such that each input of the epoch from before it has a published result.
func (e *epoch) buildView(publishedAt time.Duration) epochView {
	view := epochView{
		name: e.name, checkedAt: publishedAt, heartbeatAfter: e.heartbeatAfter, advancedAfter: e.advancedAfter, shard: e.owner.shard,
		isDisputed: e.owner.IsDisputed, isFenced: e.owner.IsFenced, deletedEpoch: max(e.owner.DeletedEpoch, e.owner.LocalDeletedEpoch),
	}
	if len(e.waiting) > 0 {
		view.checkedAt = min(publishedAt, e.waiting[0].knownAfter)
	}
	return view
}

// findReason returns why the epoch is unchecked on a node that has quorum and has caught up, or "" if it is current.
func (e *epochView) findReason(state *verdict.ClusterState, now time.Duration) api.Reason {
	chain := &state.ChainState
	isLate, isSilent := now-e.checkedAt > MaxProofAge, now-e.heartbeatAfter > MaxHeartbeatAge
	switch {
	case e.isDisputed:
		return api.ReasonDisputed
	case e.isFenced:
		return api.ReasonMoving
	case chain.SupersededCount > 0:
		return api.ReasonSuperseded
	case chain.OverLimit:
		return api.ReasonLedgerLimit
	case chain.NeedsSnapshot:
		return api.ReasonNeedsSnapshot
	case chain.Gap && (isLate || isSilent):
		return api.ReasonGap
	case isLate:
		return api.ReasonBehind
	case isSilent && e.heartbeatAfter != Never && now-e.advancedAfter <= maxActionAge:
		return api.ReasonSourceBehind
	case isSilent:
		return api.ReasonSourceSilent
	case len(state.LostWindows) > 0 && state.LostWindows[len(state.LostWindows)-1].To > state.End:
		// The chain takes several steps to pass a lost window, and nothing after the window is checked until then.
		return api.ReasonGap
	default:
		return ""
	}
}
