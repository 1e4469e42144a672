// Package chain turns the actions of one cluster, which arrive in any order and any number of times, into the
// order in which they are evaluated. It decides which of them are unchecked, and finds lost windows and source faults.
//
// The caller passes the actions of a log entry to Add in log order, and then calls Advance and RecordHistory. The
// outputs depend only on those calls and RotateHistory: never on a clock, on spilling, or on where the chain was frozen
// and restored. After an error, which only the key-value store causes, the chain is unusable.
//
// The chain never changes or deletes a stored value that an earlier State refers to. So a State stays usable with a
// newer store, until the caller deletes what TakeGarbage returned after that State.
package chain

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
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
	// LastHeartbeat is the version of the newest heartbeat. IsHeartbeatNewer says that it has followed HighestAction.
	LastHeartbeat    int64 `json:"last_heartbeat,omitempty"`
	IsHeartbeatNewer bool  `json:"is_heartbeat_newer,omitempty"`
	// Announced has the sorted versions above Passed that heartbeats have named.
	Announced []int64 `json:"announced,omitempty"`
	// GapLostUpTo is the highest known version when a gap was declared lost, or 0 once arrivals have extended the chain.
	GapLostUpTo int64 `json:"gap_lost_up_to,omitempty"`
	// HasNewArrivals says that an action has begun to wait since then.
	HasNewArrivals bool          `json:"has_new_arrivals,omitempty"`
	LastTimeout    timeoutRecord `json:"last_timeout,omitzero"`
	// RetractUpTo is positive while the chain gives the waiting actions up to it the verdict unchecked, without passing
	// their versions. HighestRetracted is the highest such action.
	RetractUpTo      int64 `json:"retract_up_to,omitempty"`
	HighestRetracted int64 `json:"highest_retracted,omitempty"`
	// HasRetraction says that no snapshot has followed the last such action. The next may have any PrevVersion.
	HasRetraction bool `json:"has_retraction,omitempty"`
	// StaleVersion is the last version with the fault stale-prev-version.
	StaleVersion int64 `json:"stale_version,omitempty"`
	TimeoutCount int64 `json:"timeout_count,omitempty"`
	// HighestFault is the version of the highest source fault that no snapshot has followed, or 0.
	HighestFault int64 `json:"highest_fault,omitempty"`
	Waiting      queue `json:"waiting"`
	// Assemblies has the actions in parts that the chain has not passed, sorted by version.
	Assemblies []Assembly `json:"snapshots,omitempty"`

	// History has the digest of every action in (Horizon, Passed] that arrived before the chain passed its version,
	// and LateDigests those of the others and of retracted ones. Inserting them in History would rewrite its blocks.
	History     versionmap.Map   `json:"history"`
	LateDigests map[int64]uint32 `json:"late_digests,omitempty"`
	// ReplacedDigests has, for a version that both an action and a requested snapshot had, the digest of the one that was dropped.
	ReplacedDigests map[int64]uint32 `json:"replaced_digests,omitempty"`
	// LateOverflowUpTo is the highest version for which LateDigests had no room.
	LateOverflowUpTo int64 `json:"late_overflow_up_to,omitempty"`
	Horizon          int64 `json:"horizon"`
	// Generations has Passed at each of the last calls of RotateHistory, oldest first.
	Generations []int64 `json:"generations,omitempty"`
	// DigestCount is the number of digests in History above CountedAfter.
	CountedAfter int64 `json:"counted_after,omitempty"`
	DigestCount  int   `json:"digest_count,omitempty"`
	// LostWindows has the lost windows that end above Horizon, in order.
	LostWindows []api.VersionRange `json:"lost_windows,omitempty"`
}

// Chain is the version chain of one cluster. Its methods must not be called concurrently.
type Chain struct {
	owner string
	store *kv.Store
	state State

	arrivals, sortBuffer []entry
	output               Output
	// lateHeartbeats has the passed versions that heartbeats have named since the last admission.
	lateHeartbeats []int64
	// ready is the memory of the last Output.Ready.
	ready []*action.Action
	// passed has the digests that are not in the history yet.
	passed     versionmap.Block
	garbage    []kv.Span
	mergeBytes int
}

// New returns the chain with state, which is zero or from Freeze. Its keys in store have the prefix
// kv.OwnerPrefix(owner).
func New(owner string, store *kv.Store, state State) *Chain {
	state.Waiting.store = store
	state.Waiting.prefix = kv.NewPrefix(owner, tableWaiting)
	state.History.Attach(store, kv.NewPrefix(owner, tableHistory), digestBytes)
	state.History.Seal(0) // The caller never reuses owner for another chain.
	state.History.SealStored(state.Horizon)
	return &Chain{owner: owner, store: store, state: state, mergeBytes: defaultMergeBytes}
}

// Freeze spills the waiting actions, and returns a state that later calls do not change.
func (c *Chain) Freeze() (State, error) {
	err := c.Spill()
	state := c.state
	state.Waiting = queue{
		Blocks: slices.Clone(state.Waiting.Blocks), NextBlockID: state.Waiting.NextBlockID,
		LedgerBytes: state.Waiting.LedgerBytes, ActionBytes: state.Waiting.ActionBytes,
	}
	for index := range state.Waiting.Blocks {
		state.Waiting.Blocks[index].entries = nil
		state.Waiting.Blocks[index].loadedBytes = 0
	}
	state.Announced = slices.Clone(state.Announced)
	state.Assemblies = slices.Clone(state.Assemblies)
	for index := range state.Assemblies {
		state.Assemblies[index].Received = slices.Clone(state.Assemblies[index].Received)
	}
	state.LateDigests = maps.Clone(state.LateDigests)
	state.ReplacedDigests = maps.Clone(state.ReplacedDigests)
	return state, err
}

// DeleteNewerBlocks deletes what an abandoned run of the chain stored after the state that New received. The next run
// may spill other blocks. It stores the same parts again, so those need no deletion.
func (c *Chain) DeleteNewerBlocks() error {
	waiting := &c.state.Waiting
	newerWaiting := kv.Span{Start: waiting.prefix.WithNumber(waiting.NextBlockID), End: waiting.prefix.PrefixEnd()}
	return c.store.DeleteSpans(newerWaiting, c.state.History.GetUnusedSpan())
}

// TakeGarbage returns the stored keys that the chain has ceased to need since the preceding call.
func (c *Chain) TakeGarbage() []kv.Span {
	garbage := slices.Concat(c.garbage, c.state.Waiting.takeUnusedBlocks())
	c.garbage = nil
	return garbage
}

// Add adds arrivals. An action must not change until the next Spill, or until Passed has reached its version.
func (c *Chain) Add(arrivals ...Arrival) { c.AddBatch(arrivals, false) }

// AddBatch is Add. If areHeartbeatsStale is set, they can announce versions but not retract them.
func (c *Chain) AddBatch(arrivals []Arrival, areHeartbeatsStale bool) {
	c.arrivals = entryBuffers.grow(c.arrivals, len(arrivals))
	for _, arrival := range arrivals {
		if arrival.sizeBytes == 0 && arrival.action.IsHeartbeat() {
			c.state.HighestHeartbeat = max(c.state.HighestHeartbeat, arrival.version)
			c.addAnnouncement(arrival.version)
			if areHeartbeatsStale {
				c.state.LastHeartbeat = max(c.state.LastHeartbeat, arrival.version)
			} else {
				c.state.LastHeartbeat, c.state.IsHeartbeatNewer = arrival.version, true
			}
			continue
		}
		c.arrivals = append(c.arrivals, arrival)
		if arrival.version > c.state.HighestAction && !c.isRetracted(arrival.version) {
			c.state.HighestAction, c.state.IsHeartbeatNewer = arrival.version, false
		}
	}
}

// Passed returns the version up to which no action waits or can be evaluated any more.
func (c *Chain) Passed() int64 { return c.state.Passed }

// MeasureQueue returns the approximate size of the waiting actions other than parts, in bytes.
func (c *Chain) MeasureQueue() int64 { return max(c.state.Waiting.ActionBytes, 0) }

// HasStoredWork reports whether the next call of Advance may read spilled actions or output an Assembled.
func (c *Chain) HasStoredWork() bool {
	return len(c.state.Waiting.Blocks) > 0 || slices.ContainsFunc(c.state.Assemblies, Assembly.isComplete)
}

// End returns the version of the last action that Advance returned for evaluation.
func (c *Chain) End() int64 { return c.state.End }

// Highest returns the highest version that an action or a heartbeat has named.
func (c *Chain) Highest() int64 { return max(c.state.HighestAction, c.state.HighestHeartbeat) }

// TimeoutCount returns the number of gap timeouts that have taken effect.
func (c *Chain) TimeoutCount() int64 { return c.state.TimeoutCount }

// IsGapLost reports that a gap was declared lost, and that the chain has neither reached the versions known then nor
// been extended by an arrival.
func (c *Chain) IsGapLost() bool { return c.state.GapLostUpTo > c.state.End }

// NeedsSnapshot reports a lost gap, or a source fault that no snapshot has followed.
func (c *Chain) NeedsSnapshot() bool { return c.IsGapLost() || c.state.HighestFault > 0 }

// admitArrivals checks the arrivals that the chain has passed against the history, and makes the others wait.
func (c *Chain) admitArrivals() error {
	if err := c.checkLateHeartbeats(); err != nil || len(c.arrivals) == 0 {
		return err
	}
	describeArrivals(c.arrivals)
	c.arrivals, c.sortBuffer = sortEntries(c.arrivals, c.sortBuffer)
	passedCount := 0
	for passedCount < len(c.arrivals) && c.arrivals[passedCount].version <= c.state.Passed {
		passedCount++
	}
	err := c.matchHistory(c.arrivals[:passedCount])
	waiting := c.arrivals[passedCount:]
	if err == nil && c.state.HighestRetracted > c.state.Passed {
		waiting, err = c.matchRetracted(waiting)
	}
	c.state.HasNewArrivals = c.state.HasNewArrivals || len(waiting) > 0
	if len(waiting) > 0 && waiting[0].version <= c.state.SkipTo {
		c.output.HasLateArrival = true
	}
	if err == nil && (len(c.state.Assemblies) > 0 || slices.ContainsFunc(waiting, Arrival.isPart)) {
		waiting, err = c.extractParts(waiting)
	}
	if err != nil {
		return err
	}
	clear(c.arrivals[passedCount+len(waiting):]) // extractParts has moved the other actions to the front.
	c.arrivals = c.state.Waiting.push(c.arrivals[:passedCount+len(waiting)], passedCount)
	return nil
}

// SalvageVersions returns, unsorted and with repeats, the versions of the actions that were waiting or being
// passed when a call panicked. It leaves out spilled blocks that it cannot read. The chain is unusable after a panic.
func (c *Chain) SalvageVersions() []int64 {
	versions := slices.Concat(c.output.Unchecked, c.output.Unmatched, c.passed.Versions)
	for _, assembly := range c.state.Assemblies {
		versions = append(versions, assembly.Version)
	}
	collect := func(entries []entry) {
		for _, e := range entries {
			versions = append(versions, e.version)
		}
	}
	collect(c.arrivals)
	collect(c.state.Waiting.recent)
	for _, spilled := range c.state.Waiting.Blocks {
		entries, _ := c.state.Waiting.readBlock(&spilled)
		collect(entries)
	}
	return versions
}
