package cluster

import (
	"cmp"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Beyond maxDisabledRulePeriods, the two oldest become one with the rules of both.
const maxDisabledRulePeriods = 100

// DisabledRulePeriod says which rules were off from the version From until the next period.
type DisabledRulePeriod struct {
	From int64 `json:"from"`
	// Rules is sorted.
	Rules []api.Rule `json:"rules,omitempty"`
	// IsIncomplete says that further rules may have been off, because the period precedes feature.DisabledRuleHistory.
	IsIncomplete bool `json:"incomplete,omitempty"`
}

// DisabledRuleHistory is sorted by From. No rule is known to have been off before its first period. It is immutable.
type DisabledRuleHistory []DisabledRulePeriod

// ListRules returns the sorted rules that were off at any version from from to to.
func (h DisabledRuleHistory) ListRules(from, to int64) (rules []api.Rule) {
	for index, period := range h {
		if period.From <= to && (index == len(h)-1 || h[index+1].From > from) {
			rules = append(rules, period.Rules...)
		}
	}
	slices.Sort(rules)
	return slices.Compact(rules)
}

// IsIncomplete reports whether ListRules can lack a rule for a range that starts at from.
func (h DisabledRuleHistory) IsIncomplete(from int64) bool {
	return len(h) > 1 && h[0].IsIncomplete && from < h[1].From
}

// trackDisabledRules records the rules that the configuration leaves out of the verdicts of e from version on.
func (c *Cluster) trackDisabledRules(e *epoch, version int64, decided *EpochOutcome) {
	if !c.hasFeature(feature.DisabledRuleHistory) {
		return
	}
	disabled := c.listDisabledRules(c.state.Configure)
	if slices.Equal(disabled, e.DisabledRules.ListRules(version, version)) {
		return
	}
	history := slices.Concat(e.DisabledRules, DisabledRuleHistory{{From: version, Rules: disabled}})
	if len(history) > maxDisabledRulePeriods {
		history[1] = DisabledRulePeriod{From: history[0].From, Rules: history.ListRules(history[0].From, history[1].From), IsIncomplete: history[0].IsIncomplete}
		history = history[1:]
	}
	e.DisabledRules, decided.DisabledRules = history, history
}

// startDisabledRuleHistories follows a change of the configuration from previous. If that activates the histories, the
// rules that were off count as off at every earlier version, since nothing has recorded when they were switched off.
// Nor has anything recorded the rules of an earlier configuration, or those of the cell that the cluster came from.
func (c *Cluster) startDisabledRuleHistories(previous *Configure, outcome *Outcome) {
	// A cluster that was fenced until now can come from a cell that has yet to activate them, or has missed their activation here.
	if outcome.Lifecycle != nil && c.LedgerConfigure != nil && c.hasFeature(feature.ArrivedRuleHistory) {
		previous = c.LedgerConfigure
	}
	if feature.Version(previous.FeatureVersion).Has(feature.DisabledRuleHistory) || !c.hasFeature(feature.DisabledRuleHistory) {
		return
	}
	disabled := c.listDisabledRules(previous)
	isIncomplete := previous.Revision > 1 || c.state.Ownership.Generation > 0
	for _, e := range c.epochs {
		if (len(disabled) > 0 || isIncomplete) && e.Reported.End > 0 && e.DisabledRules == nil {
			e.DisabledRules = DisabledRuleHistory{{From: 1, Rules: disabled, IsIncomplete: isIncomplete}}
			if isIncomplete {
				e.DisabledRules = append(e.DisabledRules, DisabledRulePeriod{From: min(e.Reported.End, math.MaxInt64-1) + 1, Rules: disabled})
			}
			outcome.ensureEpoch(e.Name).DisabledRules = e.DisabledRules
		}
	}
}

// listDisabledRules returns the sorted rules that configure switches off in this cluster.
func (c *Cluster) listDisabledRules(configure *Configure) (disabled []api.Rule) {
	for rule := range cmp.Or(configure.Evaluation, &config.Evaluation{}).Rules {
		if configure.Evaluation.GetMode(c.name, rule) == config.ModeOff {
			disabled = append(disabled, rule)
		}
	}
	slices.Sort(disabled)
	return disabled
}

// hasFeature reports whether gate is active at the cluster's position in its log.
func (c *Cluster) hasFeature(gate feature.Gate) bool {
	return feature.Version(c.state.Configure.FeatureVersion).Has(gate)
}
