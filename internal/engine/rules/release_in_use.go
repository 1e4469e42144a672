package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleReleaseInUse,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "claim"},
	FindingRules:   []api.Rule{api.RuleUnallocatedClaim},
	Checks: []AnyCheck{
		Check[ReleasedClaimView]{
			Holds:    isAlways[ReleasedClaimView],
			IsCaused: ReleasedClaimView.IsReleasedInUse,
			// A pod that lists the claim only since the action violates unallocated-claim instead.
			IsExpected:  isAlways[ReleasedClaimView],
			InSnapshots: SnapshotIfGated,
			Describe: func(c ReleasedClaimView, evidence *api.Evidence) {
				evidence.Holders, evidence.HolderCount = c.ListPods()
				if c.IsClaimLive() {
					evidence.Summary = FormatObject(c.GetClaim()) + " lost a device or a part of one while in use by " + formatCount(evidence.HolderCount, "pod")
					evidence.Change = "took back all or part of " + c.GetLostDevice() + " from " + FormatObjectName(c.GetClaim())
					return
				}
				evidence.Summary = FormatObject(c.GetClaim()) + " released while in use by " + formatCount(evidence.HolderCount, "pod")
				evidence.Change = "released " + FormatObjectName(c.GetClaim())
			},
		},
	},
	Runbook: Runbook{
		Violation: "A `release` removes a claim that a live pod lists, or an `allocate` drops an entry of one or lowers its amounts.",
		Check:     "whether the pods in the evidence still run. The allocator now considers their device free.",
		Fix:       "delete those pods before the device is allocated again.",
		Clears:    "when no pod lists the claim, or it has all its former entries and amounts again.",
	},
})
