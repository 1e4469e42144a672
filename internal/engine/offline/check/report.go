package check

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/ownrules"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
)

// Report holds the verdicts of a recording.
type Report struct {
	SafeCount, ViolationCount, UncheckedCount int
	// IgnoredCount is the number of violations that the Filter excludes. ViolationCount omits them.
	IgnoredCount int

	includeSafe bool
	clusters    map[string]*clusterReport
	// uncheckedWindow is set for an export of versions that the cell reads as unchecked.
	uncheckedWindow *export.Window
	// uncheckedAlerts has, as keys, the IDs of the violations on which a further rule is undecided.
	uncheckedAlerts sync.Map
}

type clusterReport struct {
	name        string
	verdicts    []listedVerdict
	lostWindows []api.VersionRange
	// uncoveredWindows has the versions at which the source had lost the coverage of a rule.
	uncoveredWindows []api.VersionRange
	faults           []api.SourceFault
	coverage         []action.CoverageGap
	state            cluster.ChainState
	// hasFailedRule reports that the coverage has named an own rule that fails.
	hasFailedRule bool
	// hasUncertainty reports that an uncertain condition has begun. A later action that adds to it can be unchecked without evidence.
	hasUncertainty bool
}

// listedVerdict is a violation if it has an alert.
type listedVerdict struct {
	version     int64
	alert       *api.Alert
	isUnchecked bool
	// ignoreReason is set, and alert is nil, for a violation that the Filter excludes.
	ignoreReason string
	// ignoredAlert is the alert of such a violation.
	ignoredAlert *api.Alert
	// uncertainEvidence has the uncertain conditions that an unchecked action has begun.
	uncertainEvidence []api.Evidence
}

func newReport(includeSafe bool) *Report {
	return &Report{includeSafe: includeSafe, clusters: map[string]*clusterReport{}}
}

func (r *Report) countVerdicts() int {
	return r.SafeCount + r.ViolationCount + r.UncheckedCount + r.IgnoredCount
}

func (r *Report) addOutcome(added *cluster.EpochOutcome) {
	if r.clusters[added.Cluster] == nil {
		r.clusters[added.Cluster] = &clusterReport{name: added.Cluster}
	}
	r.clusters[added.Cluster].addOutcome(added, r.includeSafe)
	r.SafeCount += len(added.Evaluated) - len(added.Alerts)
	r.ViolationCount += len(added.Alerts)
	r.UncheckedCount += len(added.Unchecked)
}

func (c *clusterReport) addOutcome(added *cluster.EpochOutcome, includeSafe bool) {
	alerts := added.Alerts
	for _, version := range added.Evaluated {
		if len(alerts) > 0 && alerts[0].Version == version {
			c.verdicts, alerts = append(c.verdicts, listedVerdict{version: version, alert: &alerts[0]}), alerts[1:]
		} else if includeSafe {
			c.verdicts = append(c.verdicts, listedVerdict{version: version})
		}
	}
	uncertainEvidence := map[int64][]api.Evidence{}
	for _, activation := range added.Activations {
		if activation.Cause == ledger.CauseUncertainty {
			uncertainEvidence[activation.Version], c.hasUncertainty = activation.Evidence, true
		}
	}
	for _, version := range added.Unchecked {
		c.verdicts = append(c.verdicts, listedVerdict{version: version, isUnchecked: true, uncertainEvidence: uncertainEvidence[version]})
	}
	for _, window := range added.LostWindows {
		// The versions before a cluster's first snapshot are outside the recording, not lost from it.
		if window.From > 1 {
			c.lostWindows = append(c.lostWindows, window)
		}
	}
	if added.HasCoverage {
		c.coverage = added.Coverage
		c.hasFailedRule = c.hasFailedRule || slices.ContainsFunc(c.coverage, ownrules.IsFailureGap)
	}
	if added.UncoveredWindows != nil {
		c.uncoveredWindows = added.UncoveredWindows
	}
	c.faults = append(c.faults, added.Faults...)
	c.state = added.State
}

// IsComplete reports whether every action was evaluated, with no lost window, no loss of coverage, no source fault and no heartbeat beyond the chain.
func (r *Report) IsComplete() bool {
	for _, c := range r.clusters {
		if len(c.lostWindows) > 0 || len(c.uncoveredWindows) > 0 || len(c.faults) > 0 || c.state.Highest > c.state.End {
			return false
		}
	}
	return r.UncheckedCount == 0 && r.uncheckedWindow == nil
}

// iterateClusters yields the clusters by name, each with its verdicts sorted by version.
func (r *Report) iterateClusters() iter.Seq[*clusterReport] {
	return func(yield func(*clusterReport) bool) {
		for _, name := range slices.Sorted(maps.Keys(r.clusters)) {
			c := r.clusters[name]
			slices.SortFunc(c.verdicts, func(a, b listedVerdict) int { return cmp.Compare(a.version, b.version) })
			if !yield(c) {
				return
			}
		}
	}
}

func (c *clusterReport) convertVerdict(listed listedVerdict) api.Verdict {
	verdict := api.Verdict{ID: action.FormatID(c.name, listed.version), Verdict: api.OutcomeSafe}
	if listed.alert != nil {
		verdict.Verdict, verdict.Rules = api.OutcomeViolation, listed.alert.Rules
	} else if listed.isUnchecked {
		verdict.Verdict = api.OutcomeUnchecked
	}
	return verdict
}
