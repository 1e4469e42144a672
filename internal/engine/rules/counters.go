package rules

import "github.com/to-harbor/plimsoll/api"

// This file holds what the rules on counters share.

// Lowering a quota below its use is safe, and a snapshot does not state whether the limit or the holders came first.
var unorderedLimit = registerUncertainty("unordered-limit", MarkOnly,
	"the limit was set or lowered after the holders had been admitted", "the holders were admitted over the limit")

const clearsWithinLimit = "when `used` is at most the limit."

func isInPool(c CounterView) bool { return c.GetKind() == PoolCounter || c.GetKind() == DeviceCounter }

// isPushedOver reports whether the action is to blame for a counter that is over its limit.
func isPushedOver(c CounterView) bool {
	return c.IsRaised() || c.IsNewlyOverInSnapshot() || c.IsSuccessorOverInSnapshot()
}

// newCounterDescriber returns the Describe of a rule whose summary has problem between the counter and its usage.
func newCounterDescriber(problem string) func(CounterView, *api.Evidence) {
	return func(c CounterView, evidence *api.Evidence) {
		c.DescribeUsage(evidence)
		evidence.Summary = c.FormatName() + " " + problem + ": " + c.FormatUsage()
	}
}

// addCharge returns a DescribeViolation that adds the action's charge to describe.
func addCharge(describe func(CounterView, *api.Evidence)) func(CounterView, *api.Evidence) {
	return func(c CounterView, evidence *api.Evidence) {
		describe(c, evidence)
		c.DescribeCharge(evidence)
	}
}

var describeOvercommit = newCounterDescriber("over-committed")
