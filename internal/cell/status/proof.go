package status

import (
	"math"
	"slices"
	"time"
)

const (
	// MaxProofAge is the age up to which a proof counts.
	MaxProofAge = time.Second
	// MaxHeartbeatAge is the age up to which a heartbeat counts.
	MaxHeartbeatAge = 5 * time.Second
	// Never is earlier than every clock reading, and can be subtracted from one without overflow.
	Never = time.Duration(math.MinInt64 / 2)

	// maxProofCount is the number of proofs that a group keeps. At ten a second they span more than MaxHeartbeatAge.
	maxProofCount = 64
	// maxPublishLag is how far a node's publications may trail its own proofs before it counts as catching up.
	maxPublishLag = 2 * time.Second
)

type proof struct {
	requestedAt time.Duration
	index       uint64
}

// GroupProgress is what the proofs of one Raft group show.
type GroupProgress struct {
	// ConfirmedAt is the request time of the newest proof: the group had a quorum at or after it.
	ConfirmedAt time.Duration
	// AppliedAt is a time such that the node has applied all that the group had committed before it. A control entry is
	// applied when it is published, and an entry of an action log when it is dispatched.
	AppliedAt time.Duration
}

// IsAvailable reports whether the group had a quorum within MaxProofAge of now.
func (p GroupProgress) IsAvailable(now time.Duration) bool { return now-p.ConfirmedAt <= MaxProofAge }

// IsFresh reports whether all that the group had committed MaxProofAge before now is applied.
func (p GroupProgress) IsFresh(now time.Duration) bool { return now-p.AppliedAt <= MaxProofAge }

type groupProofs struct {
	GroupProgress
	appliedIndex uint64
	// recent is in the order of the answers.
	recent []proof
}

func (g *groupProofs) add(added proof) {
	g.ConfirmedAt = max(g.ConfirmedAt, added.requestedAt)
	if len(g.recent) == maxProofCount {
		g.recent = slices.Delete(g.recent, 0, 1)
	}
	g.recent = append(g.recent, added)
	if added.index <= g.appliedIndex {
		g.AppliedAt = max(g.AppliedAt, added.requestedAt)
	}
}

func (g *groupProofs) advance(appliedIndex uint64) {
	if appliedIndex != g.appliedIndex {
		g.appliedIndex = appliedIndex
		g.AppliedAt = max(g.AppliedAt, g.findProofTime(appliedIndex))
	}
}

// findProofTime returns a time before which the group had committed nothing above index.
func (g *groupProofs) findProofTime(index uint64) time.Duration {
	for _, candidate := range slices.Backward(g.recent) {
		if candidate.index <= index {
			return candidate.requestedAt
		}
	}
	return Never
}

// IsCaughtUp reports whether a node may serve requests. A node that was catching up must first be fresh in every
// available group. After that, neither a loss of quorum nor a slow cell counts against it, only its own lag.
func IsCaughtUp(wasCaughtUp bool, progress []GroupProgress, now time.Duration) bool {
	if wasCaughtUp {
		return progress[0].ConfirmedAt-progress[0].AppliedAt <= maxPublishLag
	}
	return progress[0].IsFresh(now) &&
		!slices.ContainsFunc(progress, func(group GroupProgress) bool { return group.IsAvailable(now) && !group.IsFresh(now) })
}
