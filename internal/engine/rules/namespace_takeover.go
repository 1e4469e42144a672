package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleNamespaceTakeover,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"namespace"},
	Checks: []AnyCheck{Check[NamespaceView]{
		Holds: NamespaceView.HasFormerOwners,
		Occurs: func(n NamespaceView) bool {
			return n.GetOwner() != n.GetOwnerBefore() && n.HasOlderObject() && (!n.IsAdopted() || n.HasFormerOwners())
		},
		InSnapshots: SnapshotAsUsual,
		Describe: func(n NamespaceView, evidence *api.Evidence) {
			evidence.Tenants = []string{n.GetOwner()}
			formerOwners := addTenants(evidence, n.ListFormerOwners())
			evidence.Summary = FormatDefinition(evidence.Subject) + " of " + FormatTenant(n.GetOwner()) + " has pods or claims of " + formerOwners
		},
		DescribeViolation: func(n NamespaceView, evidence *api.Evidence) {
			podCount, claimCount := n.CountObjects()
			evidence.Tenants = []string{n.GetOwnerBefore(), n.GetOwner()}
			evidence.Summary = FormatDefinition(evidence.Subject) + " passed from " + FormatTenant(n.GetOwnerBefore()) + " to " + FormatTenant(n.GetOwner()) +
				" with " + formatCount(podCount, "live pod") + " and " + formatCount(claimCount, "claim")
		},
	}},
	Runbook: Runbook{
		Violation: "A `put_namespace` changes the owner, to or from none too, of a namespace that has a live pod or claim. An " +
			"[adoption](ledger.md#adoption) is exempt, unless a pod or claim of another tenant is there. That includes a change " +
			"back to the former owner, who gains whatever the other tenant has written in the namespace meanwhile, such as Secrets.",
		Check:  "who changed the tenant label.",
		Fix:    "restore the owner, which is reported once more. To transfer a namespace, empty it first.",
		Clears: "when every live pod and claim in the namespace has the current owner as its tenant.",
	},
})
