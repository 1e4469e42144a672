// Package chain is the version chain of release 0.1.0. It decides exactly as that release did, so that replaying a cut
// passes the same actions to the ledger. Its behavior must never change.
//
// The caller passes the actions of a cut to Add in log order, and then calls Advance.
package chain

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
)

// The tables of a cluster in the key-value store.
const (
	tableHistory     = 'h'
	tablePartDigests = 'd'
	tableParts       = 'p'
)

// State is the part of a Chain that is not in the key-value store. It round-trips through encoding/json.
type State struct {
	// End is the version of the last evaluated action.
	End int64 `json:"end"`
	// Passed is the version up to which no action can be evaluated any more. It is End or more.
	Passed int64 `json:"passed"`
	// SkipTo is above Passed while the chain gives the waiting actions up to it the verdict unchecked.
	SkipTo           int64 `json:"skip_to,omitempty"`
	HighestAction    int64 `json:"highest_action"`
	HighestHeartbeat int64 `json:"highest_heartbeat"`
	// GapLostUpTo is the highest known version at the last gap timeout, or 0 after a snapshot.
	GapLostUpTo  int64 `json:"gap_lost_up_to,omitempty"`
	TimeoutCount int64 `json:"timeout_count,omitempty"`
	// HighestFault is the version of the highest source fault that no snapshot has followed, or 0.
	HighestFault int64                `json:"highest_fault,omitempty"`
	Waiting      chain.WaitingActions `json:"waiting"`
	Snapshots    []pendingSnapshot    `json:"snapshots,omitempty"`

	// History has the digest of every action with a verdict in (Horizon, Passed].
	History versionmap.Map `json:"history"`
	Horizon int64          `json:"horizon"`
	// Generations has Passed at each of the last calls of RotateHistory, oldest first.
	Generations []int64 `json:"generations,omitempty"`
	// LostWindows has the lost windows that end above Horizon, in order.
	LostWindows []api.VersionRange `json:"lost_windows,omitempty"`
}

// Chain is the version chain of one cluster. Its methods must not be called concurrently.
type Chain struct {
	cluster string
	store   *kv.Store
	state   State

	arrivals           []*action.Action
	hasSnapshotArrival bool
	output             Output
	// ready has the actions that the ledger has yet to get, and passed the digests that are not in the history yet.
	ready  []*action.Action
	passed versionmap.Block
	// agedVersion is State.HighestAction at the last call of SpillAged.
	agedVersion int64
}

// New returns the chain of cluster with state, which is zero or from a checkpoint. Its keys in store have the prefix
// kv.OwnerPrefix(cluster).
func New(cluster string, store *kv.Store, state State) *Chain {
	state.Waiting.Attach(cluster, store)
	state.History.Attach(store, kv.NewPrefix(cluster, tableHistory), digestBytes)
	return &Chain{cluster: cluster, store: store, state: state}
}

// Add adds a canonical action or a heartbeat. The action must not change afterwards.
func (c *Chain) Add(arrival *action.Action) {
	switch arrival.Body.(type) {
	case *action.Heartbeat:
		c.state.HighestHeartbeat = max(c.state.HighestHeartbeat, arrival.Version)
		return
	case *action.Snapshot:
		c.hasSnapshotArrival = true
	}
	c.arrivals = append(c.arrivals, arrival)
}

// End returns the version of the last action that Advance returned for evaluation.
func (c *Chain) End() int64 { return c.state.End }

// Highest returns the highest version that an action or a heartbeat has named.
func (c *Chain) Highest() int64 { return max(c.state.HighestAction, c.state.HighestHeartbeat) }

// TimeoutCount returns the number of gap timeouts that have taken effect.
func (c *Chain) TimeoutCount() int64 { return c.state.TimeoutCount }

// IsGapLost reports that a gap was declared lost, and that neither a snapshot nor the missing actions have come since.
func (c *Chain) IsGapLost() bool { return c.state.GapLostUpTo > c.state.End }

// NeedsSnapshot reports a lost gap, or a source fault that no snapshot has followed.
func (c *Chain) NeedsSnapshot() bool { return c.IsGapLost() || c.state.HighestFault > 0 }

// admitArrivals checks the arrivals that the chain has passed against the history, and makes the others wait.
func (c *Chain) admitArrivals() error {
	if len(c.arrivals) == 0 {
		return nil
	}
	slices.SortStableFunc(c.arrivals, func(a, b *action.Action) int { return cmp.Compare(a.Version, b.Version) })
	c.state.HighestAction = max(c.state.HighestAction, c.arrivals[len(c.arrivals)-1].Version)
	passedCount := 0
	for passedCount < len(c.arrivals) && c.arrivals[passedCount].Version <= c.state.Passed {
		passedCount++
	}
	err := c.matchHistory(c.arrivals[:passedCount])
	waiting := c.arrivals[passedCount:]
	if err == nil && (c.hasSnapshotArrival || len(c.state.Snapshots) > 0) {
		waiting, err = c.extractSnapshotParts(waiting)
	}
	if err != nil {
		return err
	}
	c.state.Waiting.Push(waiting)
	c.arrivals, c.hasSnapshotArrival = nil, false
	return nil
}

// SpillAged moves the waiting actions to the key-value store if one may have waited since before the preceding call.
func (c *Chain) SpillAged() error {
	isAged := c.state.Waiting.HasUnspilledUpTo(c.agedVersion)
	c.agedVersion = c.state.HighestAction
	if !isAged {
		return nil
	}
	return c.state.Waiting.Spill()
}

// EncodeState spills the waiting actions, and returns the JSON that goes with the key-value store's contents.
func (c *Chain) EncodeState() ([]byte, error) {
	if err := c.state.Waiting.Spill(); err != nil {
		return nil, err
	}
	return json.Marshal(c.state)
}
