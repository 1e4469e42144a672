package rules

import (
	"time"

	"github.com/to-harbor/plimsoll/api"
)

var _ = register(Rule{
	Name:           api.FindingCapacityWithdrawn,
	Severity:       api.SeverityWarning,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"node", "pool", "counter"},
	Kind:           FindingOnly,
	Checks: []AnyCheck{Check[WithdrawalView]{
		Holds: WithdrawalView.IsOverdue,
		Describe: func(_ WithdrawalView, evidence *api.Evidence) {
			if subject := evidence.Subject; subject.Pool != "" {
				evidence.Summary = subject.Pool + " has had no complete inventory for over five minutes, and is checked against its last one"
			} else {
				evidence.Summary = subject.Node + " has published no " + subject.Counter + " for over five minutes, and is checked against its last limit"
			}
		},
	}},
	Runbook: Runbook{
		Violation: "A finding, never an alert. It marks a node's resource or a pool whose limits have been " +
			"[retained](ledger.md#retained-limits) for five minutes.",
		Check:  "the node's kubelet, and its device plug-in or driver.",
		Fix:    "restart the plug-in or driver, or delete the node.",
		Clears: "when the resource or pool is published again, or its node is deleted.",
	},
})

// WithdrawalDelay is how long a limit can go unpublished before that is a finding. A restart of a kubelet takes seconds.
const WithdrawalDelay = 5 * time.Minute
