package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleCapacityInflated,
	Severity:       api.SeverityWarning,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"pool", "device", "counter", "family", "resource"},
	FindingRules:   []api.Rule{api.RuleCapacityInflated, api.RuleCounterOvercommit},
	Checks: []AnyCheck{Check[CounterView]{
		Holds:  CounterView.IsInflated,
		Occurs: func(c CounterView) bool { return c.IsAboveBaseline() && !c.IsOverLimit() },
		// Only the first crossing of a baseline is reported.
		IsExpected:        isAlways[CounterView],
		FindUncertainty:   findInflationUncertainty,
		InSnapshots:       SnapshotIfGated,
		Describe:          describeInflation,
		DescribeViolation: addCharge(describeInflation),
	}},
	Runbook: Runbook{
		Violation: "An action raises `used` of a pool or device counter above its [baseline](ledger.md#baselines), but not " +
			"above the limit. It fits only because a republish raised the limit under live charges. A republish that " +
			"makes an over-committed counter fit by raising its limit above the baseline violates it too.",
		Check: "the `limit-raised` republish against the real hardware.",
		Fix: "if the limit is wrong, correct the driver and configure a pinned limit. That has no effect on a " +
			"[named counter](named-counters.md), such as a GPU scheduler's card: correct the node's annotation or label, or the scheduler's " +
			"Device object, and delete the newest pods. If the limit is right, ignore the warning, " +
			"or configure an exception before the next such change.",
		Clears: "when `used` is back at the earlier baseline, or the limit is.",
	},
})

var unconfirmedRaise = registerUncertainty("unconfirmed-raise", LeaveUnchecked,
	"the device really has the limit that came with its new UID or its repriced charges", "the device still has its former limit, and is over-committed")

var clampedLimit = registerUncertainty("clamped-limit", LeaveUnchecked,
	"the counter has always had this limit, which its former unit could not state", "its limit was raised under live charges")

func findInflationUncertainty(c CounterView) Uncertainty {
	if c.IsBaselineClamped() {
		return clampedLimit
	}
	if c.IsRaiseUnconfirmed() && !c.IsAboveBaseline() {
		return unconfirmedRaise
	}
	return 0
}

func describeInflation(c CounterView, evidence *api.Evidence) {
	newCounterDescriber("fits only a raised limit")(c, evidence)
	if formerLimit := c.FormatFormerLimit(); formerLimit != "" {
		evidence.Summary += ", raised from " + formerLimit
	}
}
