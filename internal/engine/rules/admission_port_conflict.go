package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleAdmissionPortConflict,
	Severity:       api.SeverityWarning,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"family", "counter"},
	Parent:         api.RuleHostPortConflict,
	ConditionRule:  func(api.Subject) api.Rule { return api.RuleHostPortConflict },
	FindingRules:   []api.Rule{api.RuleHostPortConflict},
	Checks:         []AnyCheck{newAdmittedPortCheck()},
	Runbook: Runbook{
		Violation: "It replaces `host-port-conflict` if a new holder has `admitted`. The node granted the port itself, and it " +
			"reports each pod separately, so the end of the former holder can commit after the grant. An exception, a " +
			"coverage gap or `mode: off` for `host-port-conflict` applies to this rule too.",
		Check: "whether it stands. If `plimsoll findings` no longer lists the port, the reports were only reordered.",
		Fix: "if it stands, the kubelet cannot update a pod's status or delete a mirror pod, or something else writes " +
			"that status. Read the kubelet's log.",
		Clears: "when it has at most one holder, or only shared holds.",
	},
})

func newAdmittedPortCheck() Check[NamedCounterView] {
	conflict := newHostPortCheck()
	return Check[NamedCounterView]{
		Occurs:      func(c NamedCounterView) bool { return c.HasAdmittedHolder() && conflict.Holds(c) },
		InSnapshots: SnapshotAsUsual,
		Describe:    conflict.DescribeViolation,
	}
}
