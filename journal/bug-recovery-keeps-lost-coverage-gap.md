# After `recover` lost the start of a coverage gap, every later window read `unchecked`

**Found by** an independent tester (a model).

**How it showed.** The cluster was `current` without a gap, and its `window-lost` incident stayed open.

**Cause.** The correction had no uncovered windows, and an outcome without any leaves the published ones as they are.

**Fix.** Such a correction ends the published windows with the disputed one.

**Test.** `TestForcedRecoveryEndsACoverageGapThatItLoses`.

**Cost.** None.
