package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleNetworkExposed,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "policy"},
	Checks: []AnyCheck{Check[PolicyView]{
		Holds:             PolicyView.AdmitsOtherTenant,
		IsCaused:          func(p PolicyView) bool { return len(p.ListNewTenants()) > 0 },
		InSnapshots:       SnapshotAsUsual,
		Describe:          func(p PolicyView, evidence *api.Evidence) { describeExposure(evidence, p.ListAdmittedTenants()) },
		DescribeViolation: func(p PolicyView, evidence *api.Evidence) { describeExposure(evidence, p.ListNewTenants()) },
	}},
	Runbook: Runbook{
		Violation: "After the action, a policy admits a tenant that it did not admit before. A policy admits the owners of the " +
			"known namespaces that match one of its selectors, if they are another tenant than its own namespace's. A " +
			"`public` policy admits none. If its namespace changes owner, every tenant that it admits is new. " +
			"What an [adoption](ledger.md#adoption) reveals is exempt.",
		Check: "the action's kind. After `put_policy`, the selector is too wide. After `put_namespace`, a namespace took a " +
			"label that the selector trusts. In Kubernetes, the commit may instead have removed a deny rule, or widened the " +
			"[sender's egress](kubernetes-checks.md#network-policies).",
		Fix:    "select on a label that tenants cannot set, remove the label, or add an exception for the policy.",
		Clears: "when the policy admits no tenant.",
	},
})

func describeExposure(evidence *api.Evidence, admitted []string) {
	evidence.Summary = FormatDefinition(evidence.Subject) + " of " + FormatTenant(evidence.Subject.Tenant) + " admits " + addTenants(evidence, admitted)
}
