// Package recovery holds the decisions of the start-up protocol for a node that cannot prove that its disk is
// current. It is pure: package replica sends the messages and stores the results. docs/internals/replication.md has the protocol.
//
// Such a node may have forgotten votes and acknowledgements. Before it takes part in Raft again it
//
//   - picks a new incarnation, which makes its peers discard what the earlier one told them (Incarnations);
//   - collects reports from enough peers to intersect every majority that it may have been part of (Round);
//   - gives up its vote in every term that they report, and votes only for logs that reach theirs (Floor).
//
// A node that stopped in order can instead prove its disk with a majority (ShutdownRecord).
//
// No committed entry is lost as long as, at any time, only a minority of the voters has lost synced writes and has
// not yet reached its floors.
package recovery

import "math"

// An incarnation has a counter in its high 32 bits. The low bits are random, so that a node with an old disk does
// not pick the same number twice, or are all set to mark a revoked disk.
const (
	counterShift = 32
	revokedMark  = math.MaxUint32
	// revocationStep exceeds the number of times that an isolated node can plausibly have restarted.
	revocationStep = 1 << 20
)

// Incarnations holds the highest known incarnation of each node, by name. Every message carries its sender's.
type Incarnations map[string]uint64

// Advance gives name an incarnation above its known one.
func (known Incarnations) Advance(name string, random uint32) {
	known[name] = (known[name]>>counterShift+1)<<counterShift | uint64(random%revokedMark)
}

// Revoke marks the present disk of name as one that must not rejoin the cell.
func (known Incarnations) Revoke(name string) {
	known[name] = (known[name]>>counterShift+revocationStep)<<counterShift | revokedMark
}

// IsRevoked reports whether the last change to name was Revoke.
func (known Incarnations) IsRevoked(name string) bool { return uint32(known[name]) == revokedMark }

// IsBehind reports whether received has a higher incarnation for any node.
func (known Incarnations) IsBehind(received Incarnations) bool {
	for name, incarnation := range received {
		if incarnation > known[name] {
			return true
		}
	}
	return false
}

// Merge raises each known incarnation to the received one.
func (known Incarnations) Merge(received Incarnations) {
	for name, incarnation := range received {
		known[name] = max(known[name], incarnation)
	}
}

// dataLossKey is not a valid node name. Its entry reaches every node before any message that follows the loss does.
const dataLossKey = "#data-loss"

// RecordDataLoss changes GetDataLossID, because the cell continues without entries that may have been committed.
func (known Incarnations) RecordDataLoss(random uint32) { known.Advance(dataLossKey, random) }

// GetDataLossID identifies the last RecordDataLoss of any node, or is 0.
func (known Incarnations) GetDataLossID() uint64 { return known[dataLossKey] }
