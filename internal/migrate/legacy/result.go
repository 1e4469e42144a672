package legacy

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Result is everything that one cut decided. It refers to no memory of the cut's batches.
type Result struct {
	// Cut is the cut number.
	Cut uint64
	// Imports has the import commands that took effect, for the verdict store to apply before Clusters.
	Imports []MoveCommand
	// Clusters has the clusters that changed, sorted by name.
	Clusters []ClusterResult
	// NeedsCut reports that a cluster ran out of budget and continues at the next cut, which may be empty.
	NeedsCut bool
	// NeedsBarrier is the Cut.SnapshotBarrier that releases every waiting snapshot, or 0 if none waits for one.
	NeedsBarrier uint64
}

// ClusterResult is what one cut decided in one cluster. Every list is sorted by version.
type ClusterResult struct {
	Cluster string
	// Evaluated has the version of each evaluated action. One without an alert is safe.
	Evaluated []int64
	Alerts    []api.Alert
	// Unchecked has the version of each action that gets the verdict unchecked.
	Unchecked []int64
	// Unmatched has the version of each arrival that is older than the evaluator's history. The verdict store
	// gives it the verdict unchecked unless it has a verdict already.
	Unmatched   []int64
	LostWindows []api.VersionRange
	Faults      []api.SourceFault
	// Heartbeat reports that the cut had a heartbeat of the cluster.
	Heartbeat bool
	// SnapshotApplied reports that a snapshot was evaluated. Coverage is set only then.
	SnapshotApplied bool
	Coverage        []action.CoverageGap
	// State is the state after the cut.
	State ChainState
}

// ChainState says how far a cluster is evaluated.
type ChainState struct {
	// End is the end of the evaluated chain.
	End int64 `json:"end"`
	// Highest is the highest version that an action or a heartbeat has named.
	Highest int64 `json:"highest"`
	// Gap reports that the chain cannot reach Highest without more input from the source. If End < Highest
	// without Gap, the cluster waits for a cut or a barrier.
	Gap bool `json:"gap,omitempty"`
	// TimeoutCount counts the gap timeouts. The gap timer runs while Gap is set, and restarts when End or
	// TimeoutCount changes.
	TimeoutCount int64 `json:"timeout_count,omitempty"`
	// NeedsSnapshot is set by a lost gap, a source fault or Failed.
	NeedsSnapshot bool `json:"needs_snapshot,omitempty"`
	// Failed reports that evaluation panicked, so that actions get the verdict unchecked.
	Failed bool `json:"failed,omitempty"`
	// Retired is set by a later epoch, by the configuration, or by a move to another cell.
	Retired bool `json:"retired,omitempty"`
}

func (r *ClusterResult) hasEvents() bool {
	return len(r.Evaluated) > 0 || r.Heartbeat || r.hasGapEvents()
}

func (r *ClusterResult) hasGapEvents() bool {
	return len(r.Unchecked)+len(r.Unmatched)+len(r.LostWindows)+len(r.Faults) > 0
}

// HaveEqualVerdicts compares two results without the wording and the evidence of their alerts.
func HaveEqualVerdicts(a, b ClusterResult) bool {
	return a.Cluster == b.Cluster && a.State == b.State &&
		slices.Equal(a.Evaluated, b.Evaluated) && slices.Equal(a.Unchecked, b.Unchecked) && slices.Equal(a.Unmatched, b.Unmatched) &&
		slices.Equal(a.LostWindows, b.LostWindows) && slices.Equal(a.Faults, b.Faults) &&
		slices.EqualFunc(a.Alerts, b.Alerts, func(a, b api.Alert) bool { return a.Version == b.Version && slices.Equal(a.Rules, b.Rules) })
}
