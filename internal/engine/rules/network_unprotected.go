package rules

import (
	"time"

	"github.com/to-harbor/plimsoll/api"
)

var _ = register(Rule{
	Name:           api.RuleNetworkUnprotected,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace"},
	// A chart installs and removes its pods and their policy in any order.
	PageAfter: 5 * time.Second,
	Checks: []AnyCheck{Check[NamespaceView]{
		Holds: func(n NamespaceView) bool {
			openCount, unstatedCount := n.CountUnprotectedPods()
			return openCount+unstatedCount > 0
		},
		IsCaused: func(n NamespaceView) bool {
			openCount, unstatedCount := n.CountUnprotectedPods()
			return (openCount > n.CountOpenPodsBefore() || unstatedCount > 0 && !n.IsReported()) && !n.IsAdopted()
		},
		InSnapshots: SnapshotAsUsual,
		Describe: func(n NamespaceView, evidence *api.Evidence) {
			openCount, unstatedCount := n.CountUnprotectedPods()
			problem := formatCount(openCount+unstatedCount, "live pod") + " and no policy that selects all pods"
			if unstatedCount == 0 {
				problem = formatCount(openCount, "reachable pod") + " that no policy selects"
			}
			evidence.Summary = FormatDefinition(evidence.Subject) + " of " + FormatTenant(n.GetOwner()) + " has " + problem
		},
	}},
	Runbook: Runbook{
		Violation: "After the action, a namespace has an owner and no `all_pods` policy, and it has more pods with `ingress: " +
			"open` in that state than before. A source that states no `ingress` is evaluated by namespace instead: any live " +
			"pod counts, and the namespace is reported once, and again only after it has had an `all_pods` policy, has a new owner " +
			"or has been forgotten. After an excepted, uncovered or switched-off occurrence, the next pod is reported. " +
			"An [adoption](ledger.md#adoption) " +
			"is exempt.",
		Check:  "whether the default-deny policy was deleted, or the namespace's operator stopped before creating it.",
		Fix:    "create the policy.",
		Clears: "when the namespace has an `all_pods` policy, no such pod or no owner.",
	},
})
