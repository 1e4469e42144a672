package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleNodeRejection,
	Severity:       api.SeverityWarning,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"node", "counter"},
	Kind:           Event,
	Checks: []AnyCheck{Check[RejectionView]{
		Occurs:      RejectionView.WasWithinLimit,
		InSnapshots: SnapshotNever,
		Describe: func(r RejectionView, evidence *api.Evidence) {
			r.DescribeUsage(evidence)
			evidence.Summary = evidence.Subject.Node + " is out of " + evidence.Subject.Counter + ", although the pods that are known to be on it fit"
			evidence.Change = "rejected " + FormatObjectName(r.GetPod())
		},
	}},
	Runbook: Runbook{
		Violation: "A node rejects a scheduled pod for lack of a resource, while the ledger has that node within its limit. So " +
			"something uses the node that the scheduler does not see.",
		Check:  "the node for static pods without a mirror pod, and for deleted pods that still run.",
		Fix:    "remove what the scheduler cannot see, or reserve capacity for it in the kubelet.",
		Clears: "at once: it leaves no condition.",
	},
})
