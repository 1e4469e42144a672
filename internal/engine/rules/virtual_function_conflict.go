package rules

import (
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

var _ = register(Rule{
	Name:           api.RuleVirtualFunctionConflict,
	Severity:       api.SeverityWarning,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"family", "counter"},
	// A node can report a new holder before the end of the previous one.
	PageAfter: 5 * time.Second,
	Checks:    []AnyCheck{newConflictCheck(action.FamilyVirtualFunction)},
	Runbook: Runbook{
		Violation: "An action gives a holder a hold on a counter of the family `virtual-function` that then has two or more " +
			"holders, not all of them shared.",
		Check: "whether it stands. If so, read the log of the node's SR-IOV device plug-in. A tenant can also write a " +
			"false network status on its own pod.",
		Fix:    "delete the newer pod.",
		Clears: "when it has at most one holder, or only shared holds.",
	},
})
