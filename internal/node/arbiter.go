package node

import (
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/control"
)

// disputeDuration is how long a node asks its peers about one mismatch. A later mismatch then opens a new dispute.
const disputeDuration = 30 * time.Second

// arbiter finds out which node is wrong when a local result differs from the committed one. The committed result
// stands either way, but it can be the leader that has diverged.
type arbiter struct {
	*environment
	gossip     *gossip
	onOutvoted func(reason error)

	disputedCut  uint64
	disputeEndAt time.Duration
	// isConfirmed is set once a majority shares the local digest of disputedCut.
	isConfirmed bool
	// digests holds the local digest of each cut that a reachable node disputes.
	digests map[uint64]uint64
	// lastMismatchCut stays set for the life of the process.
	lastMismatchCut uint64
}

func (a *arbiter) reset() { a.disputedCut, a.digests = 0, nil }

func (a *arbiter) handleMismatch(cutNumber uint64) {
	a.metrics.digestMismatches.Inc()
	a.lastMismatchCut = cutNumber
	if a.disputedCut == 0 {
		a.disputedCut, a.disputeEndAt, a.isConfirmed = cutNumber, a.Clock.Elapsed()+disputeDuration, false
		a.logger.Error("the local result differs from the committed result", "cut", cutNumber)
	}
}

// isInDoubt reports whether the node may be the one that has diverged.
func (a *arbiter) isInDoubt() bool { return a.disputedCut != 0 && !a.isConfirmed }

func (a *arbiter) runTick() {
	if a.Clock.Elapsed() > a.disputeEndAt {
		a.disputedCut = 0
	}
	a.digests = map[uint64]uint64{}
	a.countVotes(a.disputedCut)
	for _, peer := range a.gossip.listPeers() {
		a.countVotes(peer.DisputedCut)
	}
}

func (a *arbiter) countVotes(cutNumber uint64) {
	if a.pipeline == nil {
		return
	}
	localDigest, found := a.pipeline.FindLocalDigest(cutNumber)
	if !found {
		return
	}
	a.digests[cutNumber] = localDigest
	var peerDigests []uint64
	for _, peer := range a.gossip.listPeers() {
		if digest, found := peer.Digests[cutNumber]; found {
			peerDigests = append(peerDigests, digest)
		}
	}
	switch majorityDigest, found := control.FindMajority(append(peerDigests, localDigest), len(a.gossip.members)); {
	case found && majorityDigest != localDigest:
		a.onOutvoted(fmt.Errorf("a majority of the cell computed another result for cut %d", cutNumber))
	case found && cutNumber == a.disputedCut:
		a.isConfirmed = true
	}
}
