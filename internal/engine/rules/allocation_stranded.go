package rules

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

var _ = register(Rule{
	Name:           api.FindingAllocationStranded,
	Severity:       api.SeverityWarning,
	FeatureVersion: int(feature.StrandedAllocations),
	SubjectFields:  []string{"family", "counter"},
	Kind:           FindingOnly,
	Checks: []AnyCheck{Check[NamedCounterView]{
		Holds: func(c NamedCounterView) bool { return c.GetFamily() == action.FamilyStranded && c.IsOverdue() },
		Describe: func(c NamedCounterView, evidence *api.Evidence) {
			c.DescribeHolders(evidence)
			evidence.Summary = c.FormatName() + " has outlived its pods for over five minutes"
			if len(evidence.Holders) > 0 && evidence.Holders[0].Name != "" {
				evidence.Summary += ", and strands " + evidence.Holders[0].Name
			}
		},
	}},
	Runbook: Runbook{
		Violation: "A finding, never an alert. It marks a counter of the family `stranded` that has had a holder for five minutes. " +
			"In Kubernetes the counter is a ResourceClaim that is still allocated after its pods have finished or were removed.",
		Check: "its `reservedFor` and finalizers with `kubectl get resourceclaim -n NAMESPACE NAME -o yaml`, and the log of " +
			"kube-controller-manager, whose claim controller should have deallocated it.",
		Fix:    "repair that controller, or remove the claim with `kubectl delete resourceclaim -n NAMESPACE NAME`.",
		Clears: "when the counter has no holder: the claim is deallocated, deleted, or reserved for a live pod.",
	},
})
