package rules

import (
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

var _ = register(Rule{
	Name:           api.RuleAddressConflict,
	Severity:       api.SeverityWarning,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"family", "counter"},
	// A node can report a new holder before the end of the previous one.
	PageAfter: 5 * time.Second,
	Checks:    []AnyCheck{newConflictCheck(action.FamilyAddress)},
	Runbook: Runbook{
		Violation: "An action gives a holder a hold on a counter of the family `address` that then has two or more holders, " +
			"not all of them shared.",
		Check:  "whether it stands. If so, the address manager of the network has lost a reservation.",
		Fix:    "delete the newer pod, and repair the records of the address manager.",
		Clears: "when it has at most one holder, or only shared holds.",
	},
})
