package cluster

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// Position is a point between two steps of a cluster.
type Position struct {
	// Step is the number of steps so far.
	Step uint64 `json:"step"`
	// Index is that of the last log entry whose steps are all done.
	Index uint64 `json:"index"`
	// Digest chains the verdict data of all steps, so equal digests verify every earlier step too.
	Digest uint64 `json:"digest"`
}

// Result is what the steps between two positions decided. It refers to no memory of the input.
type Result struct {
	// Name has no epoch suffix.
	Name     string
	From, To Position
	Outcome  Outcome
}

// Outcome is what one or more steps decided.
type Outcome struct {
	// Lifecycle, unless it is nil, took effect before Epochs.
	Lifecycle *Lifecycle
	// Epochs has the epochs that changed, oldest first.
	Epochs []EpochOutcome
	State  State
}

// State is the state of a cluster after a step.
type State struct {
	Ownership
	ConfigRevision uint64
	// LedgerBytes is the size that Configure.MaxLedgerBytes bounds.
	LedgerBytes int64
	// WaitingBytes is the most that the waiting snapshots and transactions in parts can add to LedgerBytes.
	WaitingBytes int64
	// DeletedEpoch is the highest epoch number that a Delete has removed, or 0. Actions up to that epoch are ignored.
	DeletedEpoch int
	// Identity is the first that a source has stated, or "".
	Identity string
}

// EpochOutcome is what the steps decided in one epoch. Every list is sorted by version.
type EpochOutcome struct {
	// Cluster is the name with its epoch suffix.
	Cluster string
	// Evaluated has the version of each evaluated action. One without an alert is safe.
	Evaluated []int64
	// Unchecked has the version of each action that gets the verdict unchecked.
	Unchecked []int64
	// Unmatched has the version of each arrival of which the chain cannot say whether it has a verdict. The verdict
	// store gives it the verdict unchecked unless it has one already.
	Unmatched []int64
	Documents
	// Heartbeat reports that the input had a heartbeat that shows a source which has caught up.
	Heartbeat bool
	// HeartbeatTime is the highest Batch.HeartbeatTime of those.
	HeartbeatTime int64
	// SnapshotApplied reports that a snapshot was evaluated.
	SnapshotApplied bool
	State           ChainState
}

// Documents has the parts of an EpochOutcome that most steps lack.
type Documents struct {
	Alerts      []api.Alert         `json:"alerts,omitempty"`
	Activations []ledger.Activation `json:"activations,omitempty"`
	// Cleared takes effect before the alerts and activations of the same version.
	Cleared     []ledger.Cleared   `json:"cleared,omitempty"`
	LostWindows []api.VersionRange `json:"lost_windows,omitempty"`
	Faults      []api.SourceFault  `json:"faults,omitempty"`
	// LedgerRestartVersion, unless it is 0, is the action at which an empty ledger replaced one that had panicked.
	// No condition that was named before it will be in Cleared.
	LedgerRestartVersion int64 `json:"ledger_restart_version,omitempty"`
	// Coverage replaces the coverage gaps of the epoch if HasCoverage is set.
	HasCoverage bool                 `json:"has_coverage,omitempty"`
	Coverage    []action.CoverageGap `json:"coverage,omitempty"`
	// UncoveredWindows, unless it is nil, replaces the versions at which the source had lost the coverage of a rule.
	UncoveredWindows []api.VersionRange `json:"uncovered_windows,omitempty"`
	// CoverageLossVersion, unless it is 0, is the first version from which a further enabled rule had lost its coverage.
	CoverageLossVersion int64 `json:"coverage_loss_version,omitempty"`
	// ReplayedWindows spans the actions with action.Action.Replayed, in the steps that began or ended a condition. It also has
	// the versions before a replayed snapshot that starts a later epoch.
	ReplayedWindows []api.VersionRange `json:"replayed_windows,omitempty"`
	// DisabledRules, unless it is nil, replaces the history of the rules that were off.
	DisabledRules DisabledRuleHistory `json:"disabled_rules,omitempty"`
	// FindingCounts replaces the counts of the cluster, whatever its epoch, if HasFindingCounts is set.
	HasFindingCounts bool                  `json:"has_finding_counts,omitempty"`
	FindingCounts    []ledger.FindingCount `json:"finding_counts,omitempty"`
}

func (d *Documents) isEmpty() bool {
	return len(d.Alerts)+len(d.Activations)+len(d.Cleared)+len(d.LostWindows)+len(d.Faults) == 0 &&
		d.LedgerRestartVersion == 0 && !d.HasCoverage && !d.HasFindingCounts && d.UncoveredWindows == nil && d.CoverageLossVersion == 0 &&
		d.DisabledRules == nil && d.ReplayedWindows == nil
}

// addLedgerOutput takes over the lists of output.
func (d *Documents) addLedgerOutput(output ledger.Output) {
	d.Alerts = appendOrTake(d.Alerts, output.Alerts)
	d.Activations = appendOrTake(d.Activations, output.Activations)
	d.Cleared = appendOrTake(d.Cleared, output.Cleared)
}

// appendOrTake is append, but returns tail itself instead of copying it to an empty head.
func appendOrTake[E any](head, tail []E) []E {
	if len(head) == 0 && len(tail) > 0 {
		return tail
	}
	return append(head, tail...)
}

// ChainState says how far an epoch is evaluated.
type ChainState struct {
	// End is the end of the evaluated chain.
	End int64 `json:"end"`
	// Highest is the highest version that an action or a heartbeat has named.
	Highest int64 `json:"highest"`
	// Gap reports that the chain cannot reach Highest without more input. If End < Highest without Gap, further steps
	// follow, or the versions up to Highest are lost.
	Gap bool `json:"gap,omitempty"`
	// TimeoutCount counts the gap timeouts. The gap timer runs while Gap is set, and restarts when GetTimedEnd or
	// TimeoutCount changes.
	TimeoutCount int64 `json:"timeout_count,omitempty"`
	// IndirectProgress is how far End has moved, while Gap stayed set, through input that does not name the epoch: a
	// configuration, or another epoch's effect on the shared ledger. The source has made no progress then.
	IndirectProgress int64 `json:"indirect_progress,omitempty"`
	// NeedsSnapshot is set by a lost gap, a source fault or Failed.
	NeedsSnapshot bool `json:"needs_snapshot,omitempty"`
	// Failed reports that evaluation panicked, so that actions get the verdict unchecked.
	Failed bool `json:"failed,omitempty"`
	// OverLimit reports that the ledger or its next snapshot exceeds Configure.MaxLedgerBytes or Batch.LedgerBudget.
	// Actions wait as behind a gap, until the limit is raised or a snapshot fits.
	OverLimit bool `json:"over_limit,omitempty"`
	// SupersededCount is how far End has moved, without evaluating anything, since a later epoch took the ledger.
	SupersededCount int64 `json:"superseded_count,omitempty"`
	// Retired is set by a later epoch, by the configuration, or by a Fence.
	Retired bool `json:"retired,omitempty"`
}

// GetTimedEnd returns what End was when the gap timer started.
func (s ChainState) GetTimedEnd() int64 { return s.End - s.IndirectProgress }

// SetVersions records the versions that a ledger has applied, of which those in unchecked get that verdict. It takes
// versions.
func (o *EpochOutcome) SetVersions(versions, unchecked []int64) {
	o.Evaluated = versions
	if len(unchecked) == 0 {
		return
	}
	o.Evaluated = slices.DeleteFunc(versions, func(version int64) bool {
		_, isUnchecked := slices.BinarySearch(unchecked, version)
		return isUnchecked
	})
	o.Unchecked = slices.Concat(o.Unchecked, unchecked)
	slices.Sort(o.Unchecked)
}

func (o *EpochOutcome) hasEvents() bool {
	return len(o.Evaluated)+len(o.Unchecked)+len(o.Unmatched) > 0 || o.Heartbeat || !o.isEmpty()
}

// HasAlerts reports an alert or an activation, which should be published without delay.
func (r *Result) HasAlerts() bool {
	for index := range r.Outcome.Epochs {
		if epoch := &r.Outcome.Epochs[index]; len(epoch.Alerts)+len(epoch.Activations) > 0 {
			return true
		}
	}
	return false
}

// MergeResults merges the first count of contiguous results, at least one, for as long as they fit in maxBytes. It
// does not modify them. The merged result means the same as its parts in sequence.
func MergeResults(results []Result, maxBytes int) (merged Result, count int) {
	merged = Result{Name: results[0].Name, From: results[0].From}
	merged.Outcome.Lifecycle = results[0].Outcome.Lifecycle
	for ; count < len(results); count++ {
		next := &results[count]
		maxBytes -= next.MeasureBytes()
		if count > 0 && (maxBytes < 0 || !merged.Outcome.canAppend(&next.Outcome)) {
			break
		}
		merged.To = next.To
		merged.Outcome.State = next.Outcome.State
		for index := range next.Outcome.Epochs {
			added := &next.Outcome.Epochs[index]
			merged.Outcome.ensureEpoch(added.Cluster).append(added)
		}
	}
	for index := range merged.Outcome.Epochs {
		merged.Outcome.Epochs[index].sortLists()
	}
	return merged, count
}

// canAppend reports whether the order of the merged lists would keep that of the events.
func (o *Outcome) canAppend(later *Outcome) bool {
	if o.Lifecycle != nil || later.Lifecycle != nil {
		return false
	}
	for laterIndex := range later.Epochs {
		added := &later.Epochs[laterIndex]
		for index := range o.Epochs {
			if existing := &o.Epochs[index]; existing.Cluster == added.Cluster && !existing.canAppend(added) {
				return false
			}
		}
	}
	return true
}

func (o *EpochOutcome) canAppend(later *EpochOutcome) bool {
	// A configuration or an expiry clears conditions at the version of the last action, but after its alert.
	clearsAtEnd := len(later.Cleared) > 0 && later.Cleared[0].Version <= o.State.End
	// The verdict store reads Unmatched against State, and a snapshot ends the request that an unmatched version makes.
	return !clearsAtEnd && len(o.Unmatched) == 0 && (len(later.Unmatched) == 0 || !o.SnapshotApplied)
}

// ensureEpoch returns the element of Epochs for cluster, which is valid until the next call.
func (o *Outcome) ensureEpoch(cluster string) *EpochOutcome {
	index, found := slices.BinarySearchFunc(o.Epochs, cluster, func(epoch EpochOutcome, cluster string) int {
		return compareEpochs(epoch.Cluster, cluster)
	})
	if !found {
		o.Epochs = slices.Insert(o.Epochs, index, EpochOutcome{Cluster: cluster})
	}
	return &o.Epochs[index]
}

func (o *EpochOutcome) append(later *EpochOutcome) {
	o.Evaluated = append(o.Evaluated, later.Evaluated...)
	o.Unchecked = append(o.Unchecked, later.Unchecked...)
	o.Unmatched = append(o.Unmatched, later.Unmatched...)
	o.Alerts = append(o.Alerts, later.Alerts...)
	o.Activations = append(o.Activations, later.Activations...)
	o.Cleared = append(o.Cleared, later.Cleared...)
	o.LostWindows = append(o.LostWindows, later.LostWindows...)
	o.Faults = append(o.Faults, later.Faults...)
	o.ReplayedWindows = append(o.ReplayedWindows, later.ReplayedWindows...)
	o.LedgerRestartVersion = max(o.LedgerRestartVersion, later.LedgerRestartVersion)
	if later.HasCoverage {
		o.HasCoverage = true
		o.Coverage = later.Coverage
	}
	if later.UncoveredWindows != nil {
		o.UncoveredWindows = later.UncoveredWindows
	}
	if later.DisabledRules != nil {
		o.DisabledRules = later.DisabledRules
	}
	o.CoverageLossVersion = cmp.Or(o.CoverageLossVersion, later.CoverageLossVersion)
	if later.HasFindingCounts {
		o.HasFindingCounts = true
		o.FindingCounts = later.FindingCounts
	}
	o.Heartbeat = o.Heartbeat || later.Heartbeat
	o.HeartbeatTime = max(o.HeartbeatTime, later.HeartbeatTime)
	o.SnapshotApplied = o.SnapshotApplied || later.SnapshotApplied
	o.State = later.State
}

// take is append for an outcome that is not used afterwards, whose longest lists need no copy.
func (o *EpochOutcome) take(later *EpochOutcome) {
	o.Evaluated = appendOrTake(o.Evaluated, later.Evaluated)
	o.addLedgerOutput(ledger.Output{Alerts: later.Alerts, Activations: later.Activations, Cleared: later.Cleared})
	later.Evaluated, later.Alerts, later.Activations, later.Cleared = nil, nil, nil, nil
	o.append(later)
}

// sortLists sorts the lists in which a later step can name a lower version.
func (o *EpochOutcome) sortLists() {
	slices.Sort(o.Unchecked)
	slices.SortFunc(o.Faults, chain.CompareFaults)
	o.Faults = slices.Compact(o.Faults)
}

// GetCheckedVersion returns the version of the last action that a ledger has evaluated.
func (s ChainState) GetCheckedVersion() int64 { return s.End - s.SupersededCount }
