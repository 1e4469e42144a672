// Package sequence turns the actions of one cluster, which arrive in any order and any number of times, into the
// order in which they are evaluated. It decides which of them are unchecked, and finds lost windows and source faults.
//
// The caller passes the actions of a cut to Add in log order, and then calls Advance and RecordHistory. The outputs
// depend only on those calls and RotateHistory: never on a clock, on spilling, or on where the chain was frozen and
// restored. After an error, which only the key-value store causes, the chain is unusable.
package sequence

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/versionmap"
)

// The tables of a cluster in the key-value store.
const (
	tableHistory     = 'h'
	tablePartDigests = 'd'
	tableParts       = 'p'
	tableWaiting     = 'w'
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
	HighestFault int64             `json:"highest_fault,omitempty"`
	Waiting      queue             `json:"waiting"`
	Snapshots    []pendingSnapshot `json:"snapshots,omitempty"`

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

	arrivals, sortBuffer []entry
	hasSnapshotArrival   bool
	output               Output
	// passed has the actions that are not in the history yet, and digests is a buffer for them.
	passed  []entry
	digests versionmap.Block
	// agedVersion is State.HighestAction at the last call of SpillAged.
	agedVersion int64
	mergeBytes  int
}

// New returns the chain of cluster with state, which is zero or from Freeze. Its keys in store have the prefix
// kv.OwnerPrefix(cluster).
func New(cluster string, store *kv.Store, state State) *Chain {
	state.Waiting.store, state.Waiting.prefix = store, kv.NewPrefix(cluster, tableWaiting)
	state.History.Attach(store, kv.NewPrefix(cluster, tableHistory), digestBytes)
	return &Chain{cluster: cluster, store: store, state: state, mergeBytes: defaultMergeBytes}
}

// Freeze spills the waiting actions, and returns the state that goes with the key-value store's current contents.
func (c *Chain) Freeze() (State, error) {
	err := c.Spill()
	state := c.state
	state.Waiting = queue{Blocks: slices.Clone(state.Waiting.Blocks), NextBlockID: state.Waiting.NextBlockID}
	state.Snapshots = slices.Clone(state.Snapshots)
	return state, err
}

// Add adds a canonical action or a heartbeat. The action must not change until the next Spill.
func (c *Chain) Add(arrival *action.Action) {
	switch arrival.Body.(type) {
	case *action.Heartbeat:
		c.state.HighestHeartbeat = max(c.state.HighestHeartbeat, arrival.Version)
		return
	case *action.Snapshot:
		c.hasSnapshotArrival = true
	}
	c.arrivals = append(c.arrivals, entry{arrival.Version, arrival})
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
	c.arrivals, c.sortBuffer = sortEntries(c.arrivals, c.sortBuffer)
	c.state.HighestAction = max(c.state.HighestAction, c.arrivals[len(c.arrivals)-1].version)
	passedCount := 0
	for passedCount < len(c.arrivals) && c.arrivals[passedCount].version <= c.state.Passed {
		passedCount++
	}
	err := c.matchHistory(c.arrivals[:passedCount])
	waiting := c.arrivals[passedCount:]
	if len(waiting) > 0 && waiting[0].version <= c.state.SkipTo {
		c.output.HasLateArrival = true
	}
	if err == nil && (c.hasSnapshotArrival || len(c.state.Snapshots) > 0) {
		waiting, err = c.extractSnapshotParts(waiting)
	}
	if err != nil {
		return err
	}
	c.state.Waiting.push(waiting)
	c.arrivals, c.hasSnapshotArrival = resetEntries(c.arrivals), false
	return nil
}

// SalvageVersions returns, unsorted and with repeats, the versions of the actions that were waiting or being
// passed when a call panicked. It leaves out spilled blocks that it cannot read. The chain is unusable after a panic.
func (c *Chain) SalvageVersions() []int64 {
	versions := slices.Concat(c.output.Unchecked, c.output.Unmatched)
	for _, snapshot := range c.state.Snapshots {
		versions = append(versions, snapshot.Version)
	}
	collect := func(entries []entry) {
		for _, e := range entries {
			versions = append(versions, e.version)
		}
	}
	collect(c.arrivals)
	collect(c.passed)
	collect(c.state.Waiting.recent)
	for _, spilled := range c.state.Waiting.Blocks {
		entries, _ := c.state.Waiting.readBlock(&spilled)
		collect(entries)
	}
	return versions
}
