package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleDedicatedHostAccess,
	Severity:       api.SeverityWarning,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "workload", "pod"},
	Parent:         api.RuleHostAccess,
	Checks:         []AnyCheck{newHostAccessCheck(OwnNode, "its dedicated node")},
	Runbook: Runbook{
		Violation: "It replaces `host-access` on a node that is dedicated to the pod's own tenant. No other tenant's pod is " +
			"there, but the node's credentials are. An exception, a coverage gap or `mode: off` for `host-access` " +
			"applies to this rule too.",
		Check:  "whether the tenant's contract allows host access.",
		Fix:    "configure an exception if it does. Otherwise delete the workload.",
		Clears: "when the workload has no such pod.",
	},
})
