package cluster

import (
	"cmp"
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

// trackDisabledRules records the rules that the configuration leaves out of the verdicts of e from version on.
func (c *Cluster) trackDisabledRules(e *epoch, version int64, decided *EpochOutcome) {
	if !c.hasFeature(feature.DisabledRuleHistory) {
		return
	}
	var disabled []api.Rule
	for rule := range cmp.Or(c.state.Configure.Evaluation, &config.Evaluation{}).Rules {
		if !c.isRuleEnabled(rule) {
			disabled = append(disabled, rule)
		}
	}
	slices.Sort(disabled)
	if slices.Equal(disabled, e.DisabledRules.ListRules(version, version)) {
		return
	}
	history := slices.Concat(e.DisabledRules, DisabledRuleHistory{{From: version, Rules: disabled}})
	if len(history) > maxDisabledRulePeriods {
		history[1] = DisabledRulePeriod{From: history[0].From, Rules: history.ListRules(history[0].From, history[1].From)}
		history = history[1:]
	}
	e.DisabledRules, decided.DisabledRules = history, history
}

// hasFeature reports whether gate is active at the cluster's position in its log.
func (c *Cluster) hasFeature(gate feature.Gate) bool {
	return feature.Version(c.state.Configure.FeatureVersion).Has(gate)
}
