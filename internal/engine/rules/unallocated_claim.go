package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleUnallocatedClaim,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "pod", "claim"},
	Checks: []AnyCheck{Check[ListingView]{
		Holds:    func(l ListingView) bool { return !l.IsClaimLive() || l.IsClaimReleased() },
		IsCaused: func(l ListingView) bool { return l.IsNew() && !l.IsClaimLive() },
		// release-in-use reports that case.
		IsExpected:  ListingView.IsClaimReleased,
		InSnapshots: SnapshotIfGated,
		Describe: func(l ListingView, evidence *api.Evidence) {
			problem := "is not allocated"
			if l.IsClaimLive() {
				problem = "lost a device or a part of one while in use"
			}
			evidence.Summary = FormatObject(l.GetPod()) + " lists " + FormatObject(l.GetClaim()) + ", which " + problem
		},
	}},
	Runbook: Runbook{
		Violation: "A `bind` newly lists a claim that is not live.",
		Check:     "for a `release` of the claim just before, which means that deallocation raced with the scheduler.",
		Fix:       "delete the pod so that it is scheduled again.",
		Clears:    "when the pod no longer lists the claim, or that is live and has no standing `release-in-use`.",
	},
})
