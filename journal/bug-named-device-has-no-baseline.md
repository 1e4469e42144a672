# A republish raised a named device's limit without a warning

**Found by** two independent testers (models), one on a cell of three and one through the agent with a HAMi card.

**How it showed.** 60 of 80 are charged. A `put_counter` raises the limit to 160, or omits it. 60 more are `safe`, with no finding.

**Cause.** Only the counters of pools had baselines.

**Fix.** Each resource of a `device` has one, by the same rules, and an omitted limit counts as raised. A limit that follows 0 or comes with a new `uid` is believed.

**Test.** `TestNamedDeviceHasBaseline` in `internal/engine/ledger`, and `test/model`.

**Cost.** Tracker table 11, which earlier commits cannot read. It has a record only while a limit that changed in use stays in use. A card that is rightly enlarged in use warns once.

**Regression,** found by an independent tester (a model). A corrected memory label under KAI fractions, and a node that gained a GPU, were `capacity-inflated`.
A raise is now believed if its action also raises an earlier charge, or if the limit counts devices in `micro`. `TestDerivedDeviceLimitHasNoBaseline` shows it.
Raising HAMi's split count or scaling under running pods still warns once, because it is the same republish as a wrong one.
The same tester found that a snapshot of a parent, or a first `uid`, still reset the baseline: `TestBaselineOutlastsSnapshotOfParentAndFirstUID`.

**Second regression,** found by another independent tester (a model). Any growth of one charge made a whole raise believed and erased an earlier one, and each raise visited all holders.
The charge must now rise in proportion, no earlier raise may stand, and only the changed holders are read. `TestOnlyProportionalRepricingIsBelieved` shows the verdicts; the cost has no test in the repository.

**Remaining.** A wrong raise that comes with a proportional charge is believed (`TestOpenBugs`), because a corrected label sends the same action.
