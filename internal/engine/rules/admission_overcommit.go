package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleAdmissionOvercommit,
	Severity:       api.SeverityWarning,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"node", "counter"},
	JoinsRule:      api.RuleCounterOvercommit,
	Parent:         api.RuleNodeOvercommit,
	ConditionRule:  func(api.Subject) api.Rule { return api.RuleNodeOvercommit },
	FindingRules:   []api.Rule{api.RuleNodeOvercommit},
	Checks: []AnyCheck{Check[CounterView]{
		Occurs:          func(c CounterView) bool { return isNodeOverLimit(c) && isPushedOver(c) && c.IsAdmitted() },
		FindUncertainty: findOvercommitUncertainty,
		InSnapshots:     SnapshotAsUsual,
		Describe:        addCharge(describeOvercommit),
	}},
	Runbook: Runbook{
		Violation: "It replaces `node-overcommit` if the action is a `bind` with `admitted`, or a snapshot that lists one which " +
			"is new on that node or has changed requests. The node granted the requests itself, and it reports each pod " +
			"separately, so the release that freed the capacity can commit after the grant. An exception, a coverage gap " +
			"or `mode: off` for `node-overcommit` applies to this rule too.",
		Check: "whether it stands. If `plimsoll findings` no longer lists the node, the reports were only reordered.",
		Fix: "if it stands, the kubelet cannot update a pod's status, or something else writes that status. Cordon the " +
			"node and read the kubelet's log.",
		Clears: clearsWithinLimit,
	},
})
