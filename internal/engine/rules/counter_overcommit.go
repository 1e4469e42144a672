package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:              api.RuleCounterOvercommit,
	Severity:          api.SeverityCritical,
	FeatureVersion:    firstFeatureVersion,
	SubjectFields:     []string{"pool", "device", "counter", "family", "resource"},
	SilentUncertainty: replacedHardware,
	Checks: []AnyCheck{Check[CounterView]{
		Holds:             func(c CounterView) bool { return isInPool(c) && c.IsOverLimit() },
		IsCaused:          isPushedOver,
		IsExpected:        CounterView.IsReplaced,
		FindUncertainty:   findPoolUncertainty,
		InSnapshots:       SnapshotAsUsual,
		Describe:          describeOvercommit,
		DescribeViolation: addCharge(describeOvercommit),
	}},
	Runbook: Runbook{
		Violation: "An action raises `used` of a pool or device counter, and after it `used` exceeds the limit. It also " +
			"applies to [named counters](named-counters.md) of the families `device` and `fraction`, and to the shares " +
			"of a [device that is held under several names](ledger.md#device-uuids).",
		Check: "the republishes in the evidence. `dropped` or `repriced` means that the driver hid a held device or changed " +
			"its cost, and the allocator then counted the capacity as free. With none, suspect the allocator: a stale " +
			"cache, a failover, or two active instances.",
		Fix: "restore the inventory, then delete the newest claim and its pod. The other holders share the over-committed " +
			"hardware until then.",
		Clears: clearsWithinLimit,
	},
})
