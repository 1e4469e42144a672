# Switching a rule on during its coverage gap gave no warning until the next action

**Found by** an independent tester (a model).

**How it showed.** `findings` printed only "No findings.", and `status --exit-code` exited with 0.

**Cause.** A loss of coverage began only at an action, and the status showed only windows with a checked version.

**Fix.** The configuration opens the window at the next version. The status has `coverage_lost` while it is open, and both commands read that.

**Test.** `TestRuleThatIsSwitchedOnDuringItsGapIsALossOfCoverage`.

**Cost.** The status has a further field. A window that has a version still ends only at an action. A first version kept an empty one open too after the rule was switched off again, which a tester found.

**A bug of that repair,** found by an independent tester (a model): after a rule was switched on and off, a real loss at the next version did not page. An empty window
no longer counts as reported (`TestLossAtTheVersionOfAnEmptyWindowPages`).
