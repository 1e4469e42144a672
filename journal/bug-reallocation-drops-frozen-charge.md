# Release and allocation in one transaction dropped a frozen charge

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A held device is repriced to 0, and its claim is released and allocated again while its pod runs. 120 of 80 then reads `clear`.

**Cause.** `release-in-use` takes the pair as a restatement, but the owner freezes the new cost.

**Fix.** The router looks ahead in a transaction. A claim in use loses no device to a change that a later `allocate` of it follows, so that one restates it. This also covers an `allocate` that drops an entry which a later one adds again, a device that the pool omits, and the frozen UUID.

**Test.** `TestReallocatedClaimInUseKeepsFrozenCharge`, `TestReallocatedClaimInUseKeepsUUID` and `TestReallocatedClaimWithoutPodTakesPublishedCost` in `internal/engine/ledger`. The generator of `test/model` now releases claims before it allocates them.

**Cost.** A transaction with several claims keeps a map of them while it is routed. Not measured.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

**Regression,** found by an independent tester (a model). A share that was released and allocated again as `exclusive` stayed a share, which hid a `device-conflict`, because restating keeps the kind of a hold. The removal now takes effect for a device whose kind of hold changes. `TestReallocatedClaimInUseTakesNewKindOfHold` shows it.
