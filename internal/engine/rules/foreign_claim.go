package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleForeignClaim,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "pod", "claim"},
	// Another tenant can allocate a claim that a pod lists already, which also ends its unallocated-claim.
	PagesWhenSafe: true,
	Checks: []AnyCheck{Check[ListingView]{
		Holds:          ListingView.IsClaimOfOtherTenant,
		IsCaused:       ListingView.IsNew,
		SnapshotFields: []string{"pod"},
		Describe: func(l ListingView, evidence *api.Evidence) {
			pod, claim := l.GetPod(), l.GetClaim()
			evidence.Tenants = []string{claim.Tenant}
			evidence.Summary = FormatObject(pod) + " of " + FormatTenant(pod.Tenant) + " lists " + FormatObject(claim) + " of " + FormatTenant(claim.Tenant)
		},
	}},
	Runbook: Runbook{
		Violation: "A `bind` newly lists a live claim of another tenant.",
		Check:     "whether the namespace changed owner, or a controller looks claims up by name without their namespace.",
		Fix:       "delete the pod, and tell the claim's tenant.",
		Clears:    "when the pod no longer lists a live claim of another tenant under that identifier.",
	},
})
