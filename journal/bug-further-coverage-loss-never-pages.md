# After a closure, the loss of a further rule's coverage never paged

**Found by** an independent tester (a model).

**How it showed.** An operator closed the `window-lost` for `volume-conflict`. The source then lost `network-exposed` too, and nothing paged.

**Cause.** One uncovered window stands for all rules, and only a new window paged.

**Fix.** During a loss without an open incident, a coverage that names a further rule opens one, unless that rule is off.

**Test.** `TestOnlyAFurtherLossOfCoveragePagesAfterAClosure`.

**Cost.** No format changes. The replay of an earlier build's log with such a loss has one more incident, so one push can repeat.

**Still open,** found by the developer (a model) by reading: the further rule is off when its coverage is lost, and is switched on after the closure. The tracker cannot tell it
from a rule that was never covered, and the result has no field for that. No fix was tried. `TestOpenBugUncoveredRuleThatIsEnabledAfterAClosureNeverPages` is the expected failure.

Another tester (a model) confirmed that case, and found a second: a further loss that begins and ends within one step does not page, because a result has only the step's last coverage.
A fix needs a new field in the result, and none was tried. `TestOpenBugBriefFurtherLossOfCoverageNeverPagesAfterAClosure` is the expected failure.
