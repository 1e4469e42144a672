package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleClusterRoleBinding,
	Severity:       api.SeverityCritical,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"role_binding"},
	Checks: []AnyCheck{Check[RoleBindingView]{
		Holds:             func(b RoleBindingView) bool { return b.IsClusterWide() && hasGrantee(b) },
		IsCaused:          RoleBindingView.IsWidened,
		InSnapshots:       SnapshotAsUsual,
		Describe:          describeClusterRoleBinding,
		DescribeViolation: withGainedPermission(describeClusterRoleBinding),
	}},
	Runbook: Runbook{
		Violation: "After the action, a cluster-wide role binding names the service accounts of a tenant that it did not name " +
			"before, or those of all namespaces, or its role has gained a permission. A source states only the bindings whose role reaches namespaced " +
			"objects or allows escalation. What an [adoption](ledger.md#adoption) reveals is exempt.",
		Check: "who wrote the binding or widened its role. A chart that a tenant installed with an administrator's help " +
			"is the usual cause.",
		Fix:    "bind the role in the tenant's own namespaces instead, and review what the account did.",
		Clears: "when the binding names no tenant.",
	},
})

func describeClusterRoleBinding(b RoleBindingView, evidence *api.Evidence) {
	evidence.Summary = "role binding " + evidence.Subject.RoleBinding + " " + describeGrant(b, evidence) + " in every namespace"
}
