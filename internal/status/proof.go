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

	maxPendingProofs = 64
)

type proof struct {
	requestedAt time.Duration
	index       uint64
}

// GroupProgress is what the proofs of one Raft group show.
type GroupProgress struct {
	// ConfirmedAt is the request time of the newest proof: the group had a quorum at or after it.
	ConfirmedAt time.Duration
	// PublishedAt is a time such that all that the group had committed before it is published on this node.
	PublishedAt time.Duration
}

// IsAvailable reports whether the group had a quorum within MaxProofAge of now.
func (p GroupProgress) IsAvailable(now time.Duration) bool { return now-p.ConfirmedAt <= MaxProofAge }

// IsFresh reports whether all that the group had committed MaxProofAge before now is published.
func (p GroupProgress) IsFresh(now time.Duration) bool { return now-p.PublishedAt <= MaxProofAge }

type groupProofs struct {
	GroupProgress
	publishedIndex uint64
	pending        []proof // with an index above publishedIndex
}

func (g *groupProofs) add(added proof) {
	g.ConfirmedAt = max(g.ConfirmedAt, added.requestedAt)
	if len(g.pending) == maxPendingProofs {
		g.pending = slices.Delete(g.pending, 0, 1)
	}
	g.pending = append(g.pending, added)
	g.advance(g.publishedIndex)
}

func (g *groupProofs) advance(publishedIndex uint64) {
	g.publishedIndex = publishedIndex
	g.pending = slices.DeleteFunc(g.pending, func(pending proof) bool {
		if pending.index <= publishedIndex {
			g.PublishedAt = max(g.PublishedAt, pending.requestedAt)
		}
		return pending.index <= publishedIndex
	})
}

// maxPublishLag is how far a node's publications may trail its own proofs before it counts as catching up.
const maxPublishLag = 2 * time.Second

// IsCaughtUp reports whether a node may serve requests. A node that was catching up must first be fresh in every
// available group. After that, neither a loss of quorum nor a slow cell counts against it, only its own lag.
func IsCaughtUp(wasCaughtUp bool, progress []GroupProgress, now time.Duration) bool {
	if wasCaughtUp {
		return progress[0].ConfirmedAt-progress[0].PublishedAt <= maxPublishLag
	}
	return progress[0].IsFresh(now) &&
		!slices.ContainsFunc(progress, func(group GroupProgress) bool { return group.IsAvailable(now) && !group.IsFresh(now) })
}
