package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:              api.RuleDedicatedResource,
	Severity:          api.SeverityCritical,
	FeatureVersion:    firstFeatureVersion,
	SubjectFields:     []string{"node", "pool", "tenant"},
	SilentUncertainty: replacedHardware,
	Checks: []AnyCheck{Check[OccupancyView]{
		Holds:           func(o OccupancyView) bool { return !o.IsUntrusted() },
		IsCaused:        isOccupancyCaused,
		IsExpected:      isOccupancyStale,
		FindUncertainty: findOccupancyUncertainty,
		SnapshotFields:  []string{"node", "pool"},
		Describe: func(o OccupancyView, evidence *api.Evidence) {
			summarizeOccupancy(o, evidence, "is used by tenant "+evidence.Subject.Tenant)
			o.DescribeMembers(evidence)
		},
		DescribeViolation: func(o OccupancyView, evidence *api.Evidence) {
			summarizeOccupancy(o, evidence, "is used by tenant "+evidence.Subject.Tenant)
			o.DescribeChange(evidence)
		},
	}},
	Runbook: Runbook{
		Violation: "An action newly puts a pod on a node, or adds a non-admin entry in a pool, that is dedicated to another " +
			"tenant. Or it changes the tenant of a node or pool that then has another tenant's pod or non-admin entry. " +
			"The pods that a node with a new `uid` finds are [uncertain](#uncertainty) instead.",
		Check:  "the taints, tolerations and selectors that should enforce the dedication.",
		Fix:    "evict the other tenant's pods and claims. Drain a node before dedicating it.",
		Clears: "when that tenant has nothing left there, or the dedication no longer excludes it.",
	},
})

func isOccupancyCaused(o OccupancyView) bool {
	return o.HasNewMember() || o.IsRededicated() && !o.IsReplaced()
}

// isOccupancyStale reports whether the pods can all be those of the node that the action replaces.
func isOccupancyStale(o OccupancyView) bool { return o.IsReplaced() && !o.HasNewMember() }

func summarizeOccupancy(o OccupancyView, evidence *api.Evidence, problem string) {
	evidence.Summary = FormatScope(evidence.Subject) + ", dedicated to tenant " + o.GetDedicatedTenant() + ", " + problem
	evidence.Tenants = []string{o.GetDedicatedTenant()}
}
