package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:              api.RuleNodeOvercommit,
	Severity:          api.SeverityCritical,
	FeatureVersion:    firstFeatureVersion,
	SubjectFields:     []string{"node", "counter"},
	JoinsRule:         api.RuleCounterOvercommit,
	SilentUncertainty: replacedHardware,
	Checks: []AnyCheck{Check[CounterView]{
		Holds:    isNodeOverLimit,
		IsCaused: func(c CounterView) bool { return isPushedOver(c) && !c.IsAdmitted() },
		// Without feature.UncertainVerdicts, the pods that a replaced node finds are assumed to be stale.
		IsExpected:        CounterView.IsReplaced,
		FindUncertainty:   findOvercommitUncertainty,
		InSnapshots:       SnapshotAsUsual,
		Describe:          describeOvercommit,
		DescribeViolation: addCharge(describeOvercommit),
	}},
	Runbook: Runbook{
		Violation: "An action raises `used` of a node counter, and after it `used` exceeds the limit. A resource that a known " +
			"node does not list has a limit of 0. A node's first `put_node` raises it for the [binds that preceded it](ledger.md#counters).",
		Check: "the actor. Two schedulers that share nodes, or one with a stale cache, cause most of these.",
		Fix: "cordon the node and evict the newest pod. If the over-commit is deliberate, configure an oversubscription " +
			"ratio.",
		Clears: clearsWithinLimit,
	},
})

func isNodeOverLimit(c CounterView) bool { return c.GetKind() == NodeCounter && c.IsOverLimit() }
