package intervals

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// holderKind is pods or claims. A coverage gap names rules and no objects, so a kind counts as unobserved while one of
// rules is uncovered. Each of those needs all objects of the kind, and nothing optional.
type holderKind struct {
	reason api.GapReason
	rules  []api.Rule
}

var holderKinds = [...]holderKind{
	{api.GapUncoveredClaims, []api.Rule{api.RuleCounterOvercommit, api.RuleDeviceConflict}},
	{api.GapUncoveredPods, []api.Rule{api.RuleCounterOvercommit, api.RuleNodeOvercommit}},
}

func isHolderRule(rule api.Rule) bool {
	return slices.ContainsFunc(holderKinds[:], func(kind holderKind) bool { return slices.Contains(kind.rules, rule) })
}

func (k *holderKind) isUncovered(coverage []action.CoverageGap) bool {
	return slices.ContainsFunc(coverage, func(gap action.CoverageGap) bool {
		return slices.ContainsFunc(k.rules, func(rule api.Rule) bool { return slices.Contains(gap.Rules, string(rule)) })
	})
}

// listCoverageGaps returns the parts of period in which the source of the cluster name could not observe a kind of holder.
func (h *ClusterHistory) listCoverageGaps(name string, period periodSet) (gaps []api.HistoryGap) {
	for _, kind := range holderKinds {
		var uncovered periodSet
		for index, applied := range h.RuleSettings {
			if slices.ContainsFunc(applied.Restrictions, func(restriction api.RulePeriod) bool {
				return restriction.State == api.RuleUncovered && slices.Contains(kind.rules, restriction.Rule)
			}) {
				uncovered = uncovered.addPeriod(h.getSettingsPeriod(index, period[0].Until), 0)
			}
		}
		gaps = append(gaps, listPeriodGaps(name, kind.reason, uncovered.intersect(h.Observed).intersect(period))...)
	}
	return gaps
}

// coverageTracker follows the periods in which the source of a ledger could not observe a kind of holder.
type coverageTracker struct {
	gaps []*api.HistoryGap
	// open has, for each of holderKinds, the element of gaps that has not ended, or nil.
	open [len(holderKinds)]*api.HistoryGap
}

// observeCoverage takes the coverage that the ledger of epoch has at now, which is zero at the start of a replay.
func (t *coverageTracker) observeCoverage(epoch string, coverage []action.CoverageGap, now time.Time) {
	for index := range holderKinds {
		switch open, isUncovered := t.open[index], holderKinds[index].isUncovered(coverage); {
		case isUncovered && open == nil:
			t.open[index] = &api.HistoryGap{Cluster: epoch, Reason: holderKinds[index].reason, Since: now}
			t.gaps = append(t.gaps, t.open[index])
		case !isUncovered && open != nil:
			if open.Until, t.open[index] = now, nil; now.IsZero() {
				t.gaps = slices.DeleteFunc(t.gaps, func(gap *api.HistoryGap) bool { return gap == open })
			}
		}
	}
}

// markHolders marks the holders of list that a gap touches, and adds such gaps to list. It also adds momentGaps, which
// were open at the moment of list, because list may lack holders of their kinds.
func (t *coverageTracker) markHolders(list *api.HolderList, momentGaps []*api.HistoryGap) {
	for _, gap := range t.gaps {
		isAtMoment := slices.Contains(momentGaps, gap)
		isReported := isAtMoment
		for index := range list.Holders {
			holding := &list.Holders[index]
			isOverlapping := (gap.Until.IsZero() || !holding.StartTime.After(gap.Until)) && (holding.EndVersion == 0 || !holding.EndTime.Before(gap.Since))
			if gap.Reason.AffectsHolders(holding.Claim != "") && (isAtMoment || isOverlapping) {
				holding.Uncertain, isReported = true, true
			}
		}
		if isReported {
			list.Gaps = append(list.Gaps, *gap)
		}
	}
}
