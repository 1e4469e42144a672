# After a closure, the loss of a further rule's coverage never paged

**Found by** an independent tester (a model).

**How it showed.** An operator closed the `window-lost` for `volume-conflict`. The source then lost `network-exposed` too, and nothing paged.

**Cause.** One uncovered window stands for all rules, and only a new window paged.

**Fix.** During a loss without an open incident, a coverage that names a further rule opens one, unless that rule is off.

**Test.** `TestOnlyAFurtherLossOfCoveragePagesAfterAClosure`.

**Cost.** No format changes. The replay of an earlier build's log with such a loss has one more incident, so one push can repeat.

That fix missed [two cases](bug-enabled-or-brief-coverage-loss-never-pages.md).
