package rules

import (
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

var _ = register(Rule{
	Name:           api.RuleDeviceIDConflict,
	Severity:       api.SeverityWarning,
	FeatureVersion: int(feature.IdentityHolds),
	SubjectFields:  []string{"family", "counter"},
	// A node can report a new holder before the end of the previous one.
	PageAfter: 5 * time.Second,
	Checks:    []AnyCheck{newConflictCheck(action.FamilyDeviceID)},
	Runbook: Runbook{
		Violation: "An action gives a holder a hold on a counter of the family `device-id` that then has two or more holders, " +
			"not all of them shared. In Kubernetes, a kubelet reports one device of a device plug-in in two pods.",
		Check: "whether it stands, with `kubectl get pod POD -o jsonpath='{..allocatedResourcesStatus}'` for each holder. If so, " +
			"the kubelet has lost its checkpoint of allocations, or the plug-in lists one device twice.",
		Fix:    "`kubectl cordon` the node and delete the newer pod. If the tenants differ, treat the device's memory as exposed to both.",
		Clears: "when it has at most one holder, or only shared holds.",
	},
})
