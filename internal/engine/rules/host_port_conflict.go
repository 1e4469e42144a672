package rules

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

var _ = register(Rule{
	Name:           api.RuleHostPortConflict,
	Severity:       api.SeverityCritical,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"family", "counter"},
	Checks:         []AnyCheck{newHostPortCheck()},
	Runbook: Runbook{
		Violation: "An action gives a holder a hold on a counter of the family `host-port` that then has two or more holders, " +
			"not all of them shared. One pod can then receive the other's traffic.",
		Check:  "the actor. Two schedulers that share nodes, or one with a stale cache, cause most of these.",
		Fix:    "delete the newer pod.",
		Clears: "when it has at most one holder, or only shared holds.",
	},
})

func newHostPortCheck() Check[NamedCounterView] {
	check := newConflictCheck(action.FamilyHostPort)
	check.IsCaused = func(c NamedCounterView) bool { return c.HasNewHolder() && !c.HasAdmittedHolder() }
	return check
}
