package control

import "github.com/to-harbor/plimsoll/internal/engine/cluster"

// Vote is one node's comparison of its own steps of a cluster with the published ones. Nodes exchange votes only
// while one of them has a mismatch.
type Vote struct {
	// DisputeCount is the node's State.DisputeCount. A dispute changes the steps that the vote refers to.
	DisputeCount uint64 `json:"dispute_count,omitempty"`
	// VerifiedStep is the last published step whose digest the node has computed too. Digests are chained, so the node
	// agrees with all earlier steps.
	VerifiedStep uint64    `json:"verified_step"`
	Mismatch     *Mismatch `json:"mismatch,omitempty"`
}

// Mismatch describes a node that disagrees with the published steps.
type Mismatch struct {
	// FirstStep is the first published step that was found to differ.
	FirstStep uint64 `json:"first_step"`
	// Position is the node's own at the last published step that it has evaluated.
	Position cluster.Position `json:"position"`
}

// Decision is what the votes on a cluster mean for the local node.
type Decision int

// The decisions.
const (
	// Undecided means that no majority agrees yet.
	Undecided Decision = iota
	// Confirmed means that a majority, which includes the local node, agrees with the published steps.
	Confirmed
	// LocalDiverged means that a majority disagrees with the local node, which must reload the cluster.
	LocalDiverged
	// PublishedDiverged means that a majority computed the local position at the published step, and so the local
	// node may propose a Dispute.
	PublishedDiverged
)

// Decide counts the votes of the local node and its peers, in a cell of memberCount nodes.
func Decide(local Vote, peers []Vote, memberCount int, publishedStep uint64) Decision {
	isMajority := func(matches func(Vote) bool) bool {
		count := 0
		for _, vote := range append([]Vote{local}, peers...) {
			if matches(vote) {
				count++
			}
		}
		return count > memberCount/2
	}
	agreesThrough := func(step uint64) bool {
		return isMajority(func(vote Vote) bool { return vote.Mismatch == nil && vote.VerifiedStep >= step })
	}
	isShared := func(mismatch *Mismatch) bool {
		return isMajority(func(vote Vote) bool { return vote.Mismatch != nil && vote.Mismatch.Position == mismatch.Position })
	}
	if own := local.Mismatch; own != nil {
		switch {
		case agreesThrough(own.FirstStep):
			return LocalDiverged
		case isShared(own) && own.Position.Step == publishedStep:
			return PublishedDiverged
		}
		for _, peer := range peers {
			if other := peer.Mismatch; other != nil && isShared(other) && other.Position.Step == own.Position.Step && other.Position != own.Position {
				return LocalDiverged
			}
		}
		return Undecided
	}
	// The published position moves while this node proposes, so its peers cannot be expected to agree on one step.
	if isMajority(func(vote Vote) bool { return vote.Mismatch != nil && vote.Mismatch.FirstStep <= local.VerifiedStep }) {
		return LocalDiverged
	}
	for _, peer := range peers {
		if peer.Mismatch != nil && !agreesThrough(peer.Mismatch.FirstStep) {
			return Undecided
		}
	}
	return Confirmed
}
