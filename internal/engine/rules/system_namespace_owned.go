package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleSystemNamespaceOwned,
	Severity:       api.SeverityCritical,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace"},
	Checks: []AnyCheck{Check[NamespaceView]{
		Holds: func(n NamespaceView) bool {
			tenant, _ := n.GetIgnoredOwner()
			return tenant != ""
		},
		IsCaused: func(n NamespaceView) bool {
			_, isChanged := n.GetIgnoredOwner()
			return isChanged
		},
		InSnapshots: SnapshotAsUsual,
		Describe: func(_ NamespaceView, evidence *api.Evidence) {
			evidence.Summary = "system " + FormatDefinition(evidence.Subject) + " is labelled as belonging to " + FormatTenant(evidence.Subject.Tenant)
		},
	}},
	Runbook: Runbook{
		Violation: "A `put_namespace` states a new `tenant` for a `system` namespace. The ledger ignores that owner, but other " +
			"controllers may give the tenant access.",
		Check:  "who set the tenant label.",
		Fix:    "remove the label, and review what the tenant did in the namespace.",
		Clears: "when the namespace has no tenant.",
	},
})
