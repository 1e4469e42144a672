package api

import "github.com/to-harbor/plimsoll/action"

// Status is the reply of GET /v1/status.
type Status struct {
	// Node is the name of the node that answered.
	Node     string          `json:"node"`
	Quorum   bool            `json:"quorum"`
	Ready    bool            `json:"ready"`
	Clusters []ClusterStatus `json:"clusters"`
	// Cell is the name of the node's cell, if the deployment has several.
	Cell string `json:"cell,omitempty"`
	Health
}

// IndexNewestEpochs returns the status of each cluster's newest epoch, keyed by the name without the epoch.
func (s *Status) IndexNewestEpochs() map[string]ClusterStatus {
	newest := map[string]ClusterStatus{}
	for _, cluster := range s.Clusters {
		name, epoch := action.SplitEpoch(cluster.Cluster)
		if _, knownEpoch := action.SplitEpoch(newest[name].Cluster); epoch >= knownEpoch {
			newest[name] = cluster
		}
	}
	return newest
}

// ClusterStatus says how far one cluster is checked.
type ClusterStatus struct {
	Cluster              string         `json:"cluster"`
	State                State          `json:"state"`
	Reason               Reason         `json:"reason,omitempty"`
	CheckedVersion       int64          `json:"checked_version"`
	UncheckedUpToVersion *int64         `json:"unchecked_up_to_version,omitempty"`
	LostWindows          []VersionRange `json:"lost_windows,omitempty"`
	// NeedsSnapshot asks the source for a snapshot, whatever Reason is.
	NeedsSnapshot bool                 `json:"needs_snapshot,omitempty"`
	SourceFaults  []SourceFault        `json:"source_faults,omitempty"`
	Coverage      []action.CoverageGap `json:"coverage,omitempty"`
	// ExpiredUpToVersion is the version up to which retention has removed the verdicts.
	ExpiredUpToVersion int64 `json:"expired_up_to_version,omitempty"`
	// EvaluationFailed reports a panic, after which the cluster's actions get the verdict unchecked.
	EvaluationFailed bool `json:"evaluation_failed,omitempty"`
	// Shards lists the tenant logs that carry the cluster's actions.
	Shards []int `json:"shards,omitempty"`
	// Retired is set by a later epoch or by the configuration.
	Retired bool `json:"retired,omitempty"`
}

// IsUnchecked reports whether the cluster is neither current nor retired.
func (c ClusterStatus) IsUnchecked() bool { return c.State != StateCurrent && !c.Retired }

// State says whether a cluster's verdicts are up to date.
type State string

// The cluster states.
const (
	StateCurrent   State = "current"
	StateUnchecked State = "unchecked"
)

// Reason says why a cluster is unchecked.
type Reason string

// The reasons, in order of precedence.
const (
	ReasonNoQuorum      Reason = "no-quorum"
	ReasonCatchingUp    Reason = "catching-up"
	ReasonNeedsSnapshot Reason = "needs-snapshot"
	ReasonGap           Reason = "gap"
	ReasonBehind        Reason = "behind"
	ReasonSourceSilent  Reason = "source-silent"
)

// The reasons that only a deployment of several cells has.
const (
	ReasonMoving          Reason = "moving"
	ReasonCellUnreachable Reason = "cell-unreachable"
)

// SourceFault is an action that contradicts its cluster's chain.
type SourceFault struct {
	Version int64     `json:"version"`
	Kind    FaultKind `json:"kind"`
}

// FaultKind classifies a SourceFault.
type FaultKind string

// The fault kinds.
const (
	FaultSkippedVersion       FaultKind = "skipped-version"
	FaultConflictingDuplicate FaultKind = "conflicting-duplicate"
)
