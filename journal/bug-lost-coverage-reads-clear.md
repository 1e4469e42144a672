# A window under lost coverage read clear

**Found by** a review of the documents (by a model).

**How it showed.** An agent lost its permission for NetworkPolicies. A policy that admitted every tenant came and went meanwhile, and its window read `clear` for good.

**Cause.** Coverage was only current state.

**Fix.** Each epoch records the versions at which a gap names a rule that it had covered before, and window queries read them as `unchecked`. A rule that was never covered, or is `off`, does not count: no window of a cluster without the audit stream would be `clear`.

**Test.** `TestWindowUnderLostCoverageIsUnchecked`.

**Cost.** Further fields in results, cluster files and the verdict store.

**First attempt.** A new epoch, or switching the rule off and on, hid the loss, as a tester (a model) found: `TestLostCoverageOutlastsModeOffAndNewEpoch`.
