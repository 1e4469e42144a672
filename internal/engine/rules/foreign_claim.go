package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleForeignClaim,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "pod", "claim"},
	// At feature version 1 it is safe for another tenant to allocate a claim that a pod lists already.
	PagesWhenSafe: true,
	Checks: []AnyCheck{Check[ListingView]{
		Holds:          func(l ListingView) bool { return l.IsClaimOfOtherTenant() || l.HasPlatformAdminAccess() },
		IsCaused:       func(l ListingView) bool { return l.IsNew() || l.IsClaimGranted() },
		SnapshotFields: []string{"pod"},
		Describe: func(l ListingView, evidence *api.Evidence) {
			pod, claim := l.GetPod(), l.GetClaim()
			evidence.Tenants = []string{claim.Tenant}
			evidence.Summary = FormatObject(pod) + " of " + FormatTenant(pod.Tenant) + " lists " + FormatObject(claim) + " of " + FormatTenant(claim.Tenant)
			if l.HasPlatformAdminAccess() {
				evidence.Summary += ", which has admin access to a device"
			}
		},
	}},
	Runbook: Runbook{
		Violation: "A tenant's pod comes to list a live claim of another tenant, or one without a tenant that has an `admin` " +
			"entry. The later of the `bind` and the `allocate` is the violation.",
		Check:  "whether the namespace changed owner, or a controller looks claims up by name without their namespace.",
		Fix:    "delete the pod, and tell the claim's tenant.",
		Clears: "when the pod no longer lists such a claim under that identifier.",
	},
})
