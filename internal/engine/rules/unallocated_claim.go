package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleUnallocatedClaim,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "pod", "claim"},
	Checks: []AnyCheck{Check[ListingView]{
		Holds:    func(l ListingView) bool { return !l.IsClaimLive() },
		IsCaused: ListingView.IsNew,
		// release-in-use reports that case.
		IsExpected:  ListingView.IsClaimReleased,
		InSnapshots: SnapshotUnlessLegacy,
		Describe: func(l ListingView, evidence *api.Evidence) {
			evidence.Summary = FormatObject(l.GetPod()) + " lists " + FormatObject(l.GetClaim()) + ", which is not allocated"
		},
	}},
	Runbook: Runbook{
		Violation: "A `bind` newly lists a claim that is not live.",
		Check:     "for a `release` of the claim just before, which means that deallocation raced with the scheduler.",
		Fix:       "delete the pod so that it is scheduled again.",
		Clears:    "when the claim is live or the pod no longer lists it.",
	},
})
