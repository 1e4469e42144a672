package incident

import (
	"fmt"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// uncoveredCondition is the key of the condition that a cluster's source can no longer check some rule.
const uncoveredCondition = api.ConditionKey(api.IncidentWindowLost)

// coverageChange compares the coverage of a result with that before it.
type coverageChange struct {
	// hasNewRule is the result of hasNewGapRule, and hasFurtherLoss is set if that was during a loss.
	hasNewRule, hasFurtherLoss bool
	// hasNewTenant is the result of reportUnevaluatedObjects.
	hasNewTenant bool
}

// applyCoverage takes epoch.Coverage, if it is set.
func (s *State) applyCoverage(tracked *Cluster, epoch *cluster.EpochOutcome) (change coverageChange) {
	if !epoch.HasCoverage {
		return change
	}
	change.hasNewRule = s.hasNewGapRule(tracked, epoch)
	change.hasFurtherLoss = change.hasNewRule && tracked.IsCoverageLost
	previousTenants := s.listUnevaluatedTenants(tracked)
	tracked.SetCoverage(epoch.Coverage)
	change.hasNewTenant = s.reportUnevaluatedObjects(tracked, epoch, previousTenants)
	return change
}

// reportCoverageChange must precede the update of tracked.AttachedEpoch.
func (s *State) reportCoverageChange(tracked *Cluster, epoch *cluster.EpochOutcome, change coverageChange) {
	// Unevaluated objects have incidents of their own, but share the window of any other loss.
	hasObjects := (len(epoch.UncoveredWindows) > 0 || epoch.CoverageLossVersion != 0) && len(s.listUnevaluatedTenants(tracked)) > 0
	hasLostRule := epoch.CoverageLossVersion != 0 && (!change.hasNewTenant || change.hasNewRule && tracked.AttachedEpoch != "")
	if hasLostRule && hasObjects && len(epoch.UncoveredWindows) == 0 && !epoch.State.Retired && !tracked.IsCoverageLost {
		tracked.IsCoverageLost, tracked.isChanged = true, true
		s.reportCoverageLoss(epoch.Cluster, epoch.CoverageLossVersion)
	} else if hasLostRule { // The windows of the same result can end this loss.
		s.reportFurtherLoss(tracked, epoch, epoch.CoverageLossVersion)
	}
	s.reportUncoveredWindows(tracked, epoch, hasObjects && !hasLostRule)
	if change.hasFurtherLoss {
		s.reportFurtherLoss(tracked, epoch, epoch.State.End)
	}
}

// reportUncoveredWindows opens no incident for a window that isReported says has one.
func (s *State) reportUncoveredWindows(tracked *Cluster, epoch *cluster.EpochOutcome, isReported bool) {
	if epoch.State.Retired {
		return
	}
	if len(epoch.Evaluated) > 0 && tracked.AttachedEpoch != epoch.Cluster {
		tracked.UncoveredVersion, tracked.IsCoverageLost, tracked.isChanged = 0, false, true
		tracked.setCondition(uncoveredCondition, false, instant{Cell: s.Time})
	}
	if len(epoch.UncoveredWindows) == 0 {
		return
	}
	newest := epoch.UncoveredWindows[len(epoch.UncoveredWindows)-1]
	if isReported && !tracked.IsCoverageLost {
		tracked.UncoveredVersion, tracked.isChanged = max(tracked.UncoveredVersion, newest.From), true
		return
	}
	if newest.To < newest.From { // The loss ended before its first version, at which another can begin.
		tracked.UncoveredVersion = newest.To
	} else if newest.From > tracked.UncoveredVersion {
		tracked.UncoveredVersion = newest.From
		s.reportCoverageLoss(epoch.Cluster, newest.From)
	}
	tracked.IsCoverageLost, tracked.isChanged = newest.To == math.MaxInt64, true
	tracked.setCondition(uncoveredCondition, tracked.IsCoverageLost, instant{Cell: s.Time})
}

func (s *State) reportCoverageLoss(epoch string, version int64) {
	s.reportProblem(problem{
		rule: api.IncidentWindowLost, severity: api.SeverityWarning, cluster: epoch, version: version, condition: uncoveredCondition,
		summary: fmt.Sprintf("%s lost the coverage of a rule at version %d", epoch, version),
		advice:  "Its windows read unchecked until the coverage returns. Run plimsoll status, and check the source's permissions.",
	})
}

// hasNewGapRule reports whether epoch.Coverage names a rule that is not off, and that tracked.UncoveredRules does not include.
// A correction shows a further loss only in this way, because it has no CoverageLossVersion.
func (s *State) hasNewGapRule(tracked *Cluster, epoch *cluster.EpochOutcome) bool {
	previous := slices.Sorted(slices.Values(tracked.UncoveredRules))
	wasUncovered := func(name string) bool {
		_, found := slices.BinarySearch(previous, api.Rule(name))
		return found
	}
	for _, gap := range epoch.Coverage {
		for _, name := range gap.Rules {
			if _, isUnevaluated := action.ParseUnevaluatedRule(name); isUnevaluated && s.hasFeature(feature.ObjectLimits) {
				continue
			}
			rule, _ := action.ParseGapRule(name)
			if s.Settings.GetMode(epoch.Cluster, api.Rule(rule)) != config.ModeOff && !slices.ContainsFunc(action.ListEnclosingGapRules(name), wasUncovered) {
				return true
			}
		}
	}
	return false
}

// reportFurtherLoss pages for a loss that has widened after an operator closed its incident. One window covers all rules.
func (s *State) reportFurtherLoss(tracked *Cluster, epoch *cluster.EpochOutcome, version int64) {
	if tracked.IsCoverageLost && tracked.AttachedEpoch == epoch.Cluster && !epoch.State.Retired && tracked.byCondition.first[hashCondition(uncoveredCondition)] == nil {
		s.reportCoverageLoss(epoch.Cluster, version)
	}
}

// lacksObjects reports whether a coverage gap may have removed objects that rule checks. A partial gap counts only during
// a loss: one that the cluster always had would otherwise keep each incident of the rule open.
func (c *Cluster) lacksObjects(rule *rules.Rule) bool {
	return slices.ContainsFunc(c.UncoveredRules, func(name api.Rule) bool {
		uncovered, isPartial := action.ParseGapRule(string(name))
		return (!isPartial || c.IsCoverageLost) && uncovered != "" && (uncovered == string(rule.Name) || uncovered == string(rule.Parent))
	})
}
