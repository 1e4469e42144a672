package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleCapacityShrunk,
	Severity:       api.SeverityWarning,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"node", "pool", "device", "counter", "family", "resource"},
	ConditionRule: func(subject api.Subject) api.Rule {
		if subject.Node != "" {
			return api.RuleNodeOvercommit
		}
		return api.RuleCounterOvercommit
	},
	FindingRules: []api.Rule{api.RuleCounterOvercommit, api.RuleNodeOvercommit},
	Checks: []AnyCheck{Check[CounterView]{
		Occurs: func(c CounterView) bool {
			return (c.GetKind() == NodeCounter || isInPool(c)) && c.IsLimitLowered() && c.IsOverLimit() && !c.IsRaised() && !c.IsReplaced()
		},
		FindUncertainty: findShrinkUncertainty,
		InSnapshots:     SnapshotNever,
		Describe: func(c CounterView, evidence *api.Evidence) {
			newCounterDescriber("shrunk below its use")(c, evidence)
			c.DescribeLimitChange(evidence)
		},
	}},
	Runbook: Runbook{
		Violation: "A `put_pool` or `put_node` lowers the limit of a counter whose `used` it does not raise, and after it " +
			"`used` exceeds the limit. A node's first limit counts as lowered, unless it is a `node-overcommit`. A node with a new `uid` is [uncertain](#uncertainty) instead. It " +
			"also applies to a `put_counter` of the families `device` and `fraction`.",
		Check:  "the node for failed hardware, or a kubelet or device plug-in that is restarting.",
		Fix:    "nothing if the capacity returns. Otherwise drain the node.",
		Clears: "when `used` is at most the limit. Until then, findings list the counter as over-committed.",
	},
})
