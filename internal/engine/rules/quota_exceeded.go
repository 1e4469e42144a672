package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleQuotaExceeded,
	Severity:       api.SeverityWarning,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "counter", "family", "resource"},
	Checks: []AnyCheck{Check[CounterView]{
		Holds:    func(c CounterView) bool { return c.GetKind() == QuotaCounter && c.IsOverLimit() },
		IsCaused: CounterView.IsRaised,
		// Lowering a quota below its use is routine.
		IsExpected:          isAlways[CounterView],
		FindUncertainty:     findQuotaUncertainty,
		SnapshotUncertainty: unorderedLimit,
		InSnapshots:         SnapshotAsUsual,
		Describe:            newCounterDescriber("over quota"),
		DescribeViolation:   addCharge(newCounterDescriber("over quota")),
	}},
	Runbook: Runbook{
		Violation: "An action raises `used` of a quota counter, and after it `used` exceeds the limit. Lowering a quota below " +
			"its use is safe. It also applies to [named counters](named-counters.md) of the family `quota`.",
		Check:  "whether quota admission restarted or failed over at that time.",
		Fix:    "scale the tenant down or raise its quota.",
		Clears: clearsWithinLimit,
	},
})

// The agent of release 0.1.0 stated one put_quota for each tenant, without the names of the quotas in it.
var restatedQuota = registerUncertainty("restated-quota", MarkOnly,
	"this is the excess of the tenant's former quota, which has alerted already", "another of its quotas is exceeded too")

func findQuotaUncertainty(c CounterView) Uncertainty {
	if found := findHolderUncertainty(c); found != 0 || !c.MayRestateQuota() {
		return found
	}
	return restatedQuota
}
