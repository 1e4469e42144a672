package rules

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

var _ = register(Rule{
	Name:           api.RuleVolumeConflict,
	Severity:       api.SeverityCritical,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"family", "counter"},
	Checks: []AnyCheck{addErasureUncertainty(newHolderCheck(
		func(c NamedCounterView) bool {
			return c.GetFamily() == action.FamilyVolume && (c.IsHeldByTenant() && c.CountUsers() >= 2 && c.HasExclusiveHold() || c.FindInnerConflict() != "")
		},
		func(c NamedCounterView) string {
			if inner := c.FindInnerConflict(); inner != "" {
				return "contains the volume " + inner + ", which was given to another tenant without being erased, and not only for reading"
			}
			return "was given to " + formatCount(c.CountUsers(), "tenant") + " without being erased, and not only for reading"
		},
	))},
	Runbook: Runbook{
		Violation: "An action gives a tenant a hold on a [volume](named-counters.md#volumes) that two or more tenants have then held " +
			"since it was last erased, not all of them read-only. A volume also conflicts with those whose path it contains.",
		Check:  "who cleared the volume's claim, or created a second volume with the same handle.",
		Fix:    "delete the newer claim and its pods, and treat the volume's data as exposed to both tenants.",
		Clears: "when no tenant holds the volume, or it is erased.",
	},
})
