package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleQueueExceeded,
	Severity:       api.SeverityWarning,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"family", "counter", "resource"},
	Checks: []AnyCheck{Check[CounterView]{
		Holds:    func(c CounterView) bool { return c.GetKind() == QueueCounter && c.IsOverLimit() },
		IsCaused: CounterView.IsRaised,
		// Lowering a limit below its use is routine.
		IsExpected:          isAlways[CounterView],
		FindUncertainty:     findHolderUncertainty,
		SnapshotUncertainty: unorderedLimit,
		InSnapshots:         SnapshotAsUsual,
		Describe:            newCounterDescriber("over its limit"),
		DescribeViolation:   addCharge(newCounterDescriber("over its limit")),
	}},
	Runbook: Runbook{
		Violation: "An action raises a charge on a [named counter](named-counters.md) of the family `queue` or " +
			"`cohort`, and so raises `used` of it or of an ancestor, which then exceeds its limit. Lowering a limit " +
			"below its use is safe.",
		Check: "whether the scheduler restarted or failed over, or the queue's resources or parent were edited while it " +
			"had work.",
		Fix:    "evict the newest workload, or raise the limit.",
		Clears: clearsWithinLimit,
	},
})
