package api

import "github.com/to-harbor/plimsoll/action"

// Status is the reply of GET /v1/status.
type Status struct {
	// Node is the name of the node that answered.
	Node   string `json:"node"`
	Quorum bool   `json:"quorum"`
	Ready  bool   `json:"ready"`
	// Clusters is complete only if HasAllClusters is true.
	Clusters []ClusterStatus `json:"clusters"`
	// BehindShards lists the action logs of which the node may lack entries that were committed more than a second ago.
	// Clusters can omit a cluster or an epoch that is new in one of them.
	BehindShards []int `json:"behind_shards,omitempty"`
	// Cell is the name of the node's cell, if the deployment has several.
	Cell string `json:"cell,omitempty"`
	// AwaitsDirectory is set in a new or restored cell of a fleet, which acknowledges nothing until the directory confirms it.
	AwaitsDirectory bool `json:"awaits_directory,omitempty"`
	// LagsDirectory is set in a cell of a fleet that has not synchronized with the directory for 5 s.
	LagsDirectory bool `json:"lags_directory,omitempty"`
	// Replaced is set once this instance of the cell knows of a later one. It acknowledges nothing, and does not page.
	Replaced bool `json:"replaced,omitempty"`
	// RecentlyRestored is set in a cell with an archive for RestoreGracePeriod after a restore.
	RecentlyRestored bool `json:"recently_restored,omitempty"`
	// RemoteClusterCount is set only for a read token with tenants or clusters, in a request without a cluster. It counts the
	// clusters in that scope which another cell owns or which are moving, so Clusters says nothing of their present state.
	RemoteClusterCount int `json:"remote_cluster_count,omitempty"`
	// Archive is nil unless this instance has an archive.
	Archive *ArchiveStatus `json:"archive,omitempty"`
	Health
}

// HasAllClusters reports whether Clusters has every epoch that was acknowledged more than a second ago.
func (s *Status) HasAllClusters() bool { return s.Ready && len(s.BehindShards) == 0 }

// IndexNewestEpochs returns the status of each cluster's newest epoch, keyed by the name without the epoch.
// Its Findings are those of the cluster's ledger, which an earlier epoch has until the newest evaluates an action.
func (s *Status) IndexNewestEpochs() map[string]ClusterStatus {
	newest := map[string]ClusterStatus{}
	for _, cluster := range s.Clusters {
		name, epoch := action.SplitEpoch(cluster.Cluster)
		if _, knownEpoch := action.SplitEpoch(newest[name].Cluster); epoch >= knownEpoch {
			newest[name] = cluster
		}
	}
	for _, cluster := range s.Clusters {
		if name, _ := action.SplitEpoch(cluster.Cluster); len(cluster.Findings) > 0 {
			status := newest[name]
			status.Findings = cluster.Findings
			newest[name] = status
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
	// ArchivedVersion is the version up to which the archive has the actions and their verdicts.
	ArchivedVersion int64 `json:"archived_version,omitempty"`
	// LostWindowCount counts all lost windows. LostWindows lists only the newest.
	LostWindowCount int64 `json:"lost_window_count,omitempty"`
	// Reattached reports that a restore had lost the cluster, so that its first lost window is not from before its attachment.
	Reattached bool `json:"reattached,omitempty"`
	// DisputedWindows has the versions whose published verdicts a majority of the nodes computed differently.
	DisputedWindows []VersionRange `json:"disputed_windows,omitempty"`
	// UncoveredWindows has the versions up to CheckedVersion at which the source had lost the coverage of a rule.
	UncoveredWindows []VersionRange `json:"uncovered_windows,omitempty"`
	// CoverageLost reports that such a loss lasts, even if it has no checked version yet.
	CoverageLost bool `json:"coverage_lost,omitempty"`
	// HasAuditOutage reports that the cluster's audit stream has stopped, or was interrupted within the last day.
	HasAuditOutage bool `json:"has_audit_outage,omitempty"`
	// NeedsSnapshot asks the source for a snapshot, whatever Reason is.
	NeedsSnapshot bool                 `json:"needs_snapshot,omitempty"`
	SourceFaults  []SourceFault        `json:"source_faults,omitempty"`
	Coverage      []action.CoverageGap `json:"coverage,omitempty"`
	// SourceNote is the Lease.Note of the source that sends.
	SourceNote string `json:"source_note,omitempty"`
	// ExpiredUpToVersion is the version up to which retention has removed the verdicts.
	ExpiredUpToVersion int64 `json:"expired_up_to_version,omitempty"`
	// WindowsExpiredUpToVersion is the version up to which windows read unchecked. It is at most ExpiredUpToVersion.
	WindowsExpiredUpToVersion int64 `json:"windows_expired_up_to_version,omitempty"`
	// EvaluationFailed reports a panic, after which the cluster's actions get the verdict unchecked.
	EvaluationFailed bool `json:"evaluation_failed,omitempty"`
	// LedgerOverLimit reports that actions wait, because the ledger would exceed its size limit.
	LedgerOverLimit bool `json:"ledger_over_limit,omitempty"`
	// Shards lists the action logs that carry the cluster's actions.
	Shards []int `json:"shards,omitempty"`
	// Retired is set by a later epoch or by the configuration.
	Retired bool `json:"retired,omitempty"`
	// Findings counts the conditions that stand at CheckedVersion, by rule.
	Findings          []FindingCount `json:"findings,omitempty"`
	OpenIncidentCount int            `json:"open_incident_count,omitempty"`
}

// FindingCount is the number of findings of one rule.
type FindingCount struct {
	Rule     Rule     `json:"rule"`
	Severity Severity `json:"severity"`
	Count    int      `json:"count"`
	// ExceptedCount is the number of those that an exception covers.
	ExceptedCount int `json:"excepted_count,omitempty"`
	// UnsuppressedCount is the number of the excepted ones that the end of their exception does not activate, because
	// they have been reported already or are routine.
	UnsuppressedCount int `json:"unsuppressed_count,omitempty"`
}

// CountFindings returns the number of findings of a severity that no exception covers.
func (c ClusterStatus) CountFindings(severity Severity) (count int) {
	for _, listed := range c.Findings {
		if listed.Severity == severity {
			count += listed.Count - listed.ExceptedCount
		}
	}
	return count
}

// HasReported is false for a cluster that the status lists only because the configuration expects it.
func (c ClusterStatus) HasReported() bool { return len(c.Shards) > 0 }

// IsUnchecked reports whether the cluster is neither current nor retired.
func (c ClusterStatus) IsUnchecked() bool { return c.State != StateCurrent && !c.Retired }

// ListWindowsLostSinceAttachment leaves out the windows before the first checked version, which nobody expects to be checked.
func (c ClusterStatus) ListWindowsLostSinceAttachment() []VersionRange {
	windows := c.LostWindows
	for next := int64(1); !c.Reattached && len(windows) > 0 && windows[0].From <= next; windows = windows[1:] {
		next = windows[0].To + 1
	}
	return windows
}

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
	ReasonDisputed      Reason = "disputed"
	ReasonLedgerLimit   Reason = "ledger-limit"
	ReasonSuperseded    Reason = "superseded"
	ReasonNeedsSnapshot Reason = "needs-snapshot"
	ReasonGap           Reason = "gap"
	ReasonBehind        Reason = "behind"
	ReasonSourceBehind  Reason = "source-behind"
	ReasonSourceSilent  Reason = "source-silent"
)

// ReasonFindingsUncounted is only for a token with tenants: the cluster's findings that involve those could not be counted.
const ReasonFindingsUncounted Reason = "findings-uncounted"

// The reasons that only a deployment of several cells has.
const (
	ReasonMoving               Reason = "moving"
	ReasonCellUnreachable      Reason = "cell-unreachable"
	ReasonAwaitingDirectory    Reason = "awaiting-directory"
	ReasonDirectoryUnreachable Reason = "directory-unreachable"
	ReasonReplaced             Reason = "replaced"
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
	FaultStalePrevVersion     FaultKind = "stale-prev-version"
	FaultRetractedVersion     FaultKind = "retracted-version"
)
