package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleUntrustedPod,
	Severity:       api.SeverityWarning,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"node", "namespace"},
	Checks: []AnyCheck{Check[OccupancyView]{
		Holds:           OccupancyView.IsUntrusted,
		IsCaused:        isOccupancyCaused,
		IsExpected:      isOccupancyStale,
		FindUncertainty: findOccupancyUncertainty,
		Describe: func(o OccupancyView, evidence *api.Evidence) {
			summarizeUntrustedPod(o, evidence)
			o.DescribeMembers(evidence)
		},
		DescribeViolation: func(o OccupancyView, evidence *api.Evidence) {
			summarizeUntrustedPod(o, evidence)
			o.DescribeChange(evidence)
		},
	}},
	Runbook: Runbook{
		Violation: "An action newly puts an [untrusted](ledger.md#tenants) pod on a dedicated node, or changes the tenant of a " +
			"node that then has one. The pods that a node with a new `uid` finds are [uncertain](#uncertainty) instead.",
		Check:  "who uses the namespace. It may be a tenant's that lacks its label.",
		Fix:    "label the namespace with its tenant, add it to the agent's system namespaces, or evict the pod.",
		Clears: "when the namespace has no such pod there, or the node is no longer dedicated.",
	},
})

func summarizeUntrustedPod(o OccupancyView, evidence *api.Evidence) {
	summarizeOccupancy(o, evidence, "runs a pod of namespace "+evidence.Subject.Namespace+", which has no owner")
}
