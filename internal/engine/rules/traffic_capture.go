package rules

import (
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

var _ = register(Rule{
	Name:           api.RuleTrafficCapture,
	Severity:       api.SeverityCritical,
	FeatureVersion: int(feature.TrafficCapture),
	SubjectFields:  []string{"family", "counter"},
	// A hostname that moves between tenants can get its new route before it loses the old one.
	PageAfter: 5 * time.Second,
	Checks:    []AnyCheck{newCaptureCheck()},
	Runbook: Runbook{
		Violation: "An action gives a holder a hold on a counter of the family `route` that then has two or more holders, not all " +
			"of them shared. In Kubernetes each holder is a tenant, and the counter is a hostname of a Gateway or an Ingress " +
			"class, or an address in a Service's `externalIPs` or in an EndpointSlice.",
		Check: "the object that each holder names, with `kubectl get service,endpointslice,ingress,httproute -n NAMESPACE -o yaml`. " +
			"The alert's version is the commit that made them overlap, which can be that of a pod, a Gateway or a namespace.",
		Fix: "remove the address or hostname from the tenant that does not own it, with `kubectl edit`. Then enable the admission plug-in " +
			"`DenyServiceExternalIPs`, deny tenants writes of EndpointSlices, or give each tenant a listener with its own hostname. " +
			"If the tenants agreed on it, configure an exception.",
		Clears: "when it has at most one holder, or only shared holds.",
	},
})

// newCaptureCheck blames no holder, because a source can state the earlier one only together with the later.
func newCaptureCheck() Check[NamedCounterView] {
	check := newConflictCheck(action.FamilyRoute)
	check.DescribeViolation = func(c NamedCounterView, evidence *api.Evidence) {
		check.Describe(c, evidence)
		evidence.Change = "gave " + c.FormatName() + " a further holder"
	}
	return check
}
