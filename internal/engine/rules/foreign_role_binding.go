package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleForeignRoleBinding,
	Severity:       api.SeverityCritical,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "role_binding"},
	Checks: []AnyCheck{Check[RoleBindingView]{
		Holds:             func(b RoleBindingView) bool { return b.HasOwner() && hasGrantee(b) },
		IsCaused:          RoleBindingView.IsWidened,
		InSnapshots:       SnapshotAsUsual,
		Describe:          describeForeignRoleBinding,
		DescribeViolation: withGainedPermission(describeForeignRoleBinding),
	}},
	Runbook: Runbook{
		Violation: "After the action, a role binding in a tenant's namespace names the service accounts of another tenant " +
			"that it did not name before, or those of all namespaces, or its role has gained a permission. What an [adoption](ledger.md#adoption) reveals " +
			"is exempt.",
		Check: "who wrote the binding, or whether one of its namespaces changed owner.",
		Fix: "remove the subject, and review what it did in the namespace. If the tenants agreed on it, configure an " +
			"exception.",
		Clears: "when the binding names no other tenant.",
	},
})

func describeForeignRoleBinding(b RoleBindingView, evidence *api.Evidence) {
	subject := evidence.Subject
	evidence.Summary = "role binding " + subject.Namespace + "/" + subject.RoleBinding + " of " + FormatTenant(subject.Tenant) + " " + describeGrant(b, evidence)
}

func withGainedPermission(describe func(RoleBindingView, *api.Evidence)) func(RoleBindingView, *api.Evidence) {
	return func(b RoleBindingView, evidence *api.Evidence) {
		describe(b, evidence)
		if permission := b.FindGainedPermission(); permission != "" {
			evidence.Summary += ", and the role has gained the permission " + permission
		}
	}
}

func hasGrantee(b RoleBindingView) bool { return b.NamesAllNamespaces() || len(b.ListGrantees()) > 0 }

// describeGrant returns "gives tenant acme the role edit".
func describeGrant(b RoleBindingView, evidence *api.Evidence) string {
	grantees, role := addTenants(evidence, b.ListGrantees()), "a role"
	if b.NamesAllNamespaces() {
		grantees = "every tenant"
	}
	if b.GetRole() != "" {
		role = "the role " + b.GetRole()
	}
	return "gives " + grantees + " " + role
}
