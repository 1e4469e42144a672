# A predecessor's pods hid an over-commit by new pods (open for snapshots)

**Found by** an independent tester (a model), on a cell of three.

**Symptom.** A node with 7 of 8 GPUs in use returned with a new `uid` and 4 GPUs, which is rightly silent. One snapshot or transaction then replaced the stale pod by new ones that took 6. That was `safe` and never paged. So it was for a named device.

**Cause.** An action was blamed only if it raised `used`, and the former `used` included the stale pods.

**Fix.** On a node or device with a `uid`, a transaction is also blamed if what it adds exceeds the limit by itself, both before and after.

**Test.** `TestStaleExcessHidesNoOvercommitOfNewHolders` in `internal/engine/ledger` fails without the fix. `test/model` has the same decision.

**Cost.** No format changes. A cell that replays such a transaction from the log of an earlier commit keeps the stored verdict and disputes it. Speed was not measured.

**Regression,** found by another independent tester (a model). A stale charge that moved to a child counter, or whose reservation was stated later, counted as added: a false `counter-overcommit`.
A device now counts only the undrawn amounts of new holders without `draws_from`. `TestStaleExcessBlamesNoMoveOrReservation` fails without that.

**Failed attempt.** The fix first applied to snapshots too. The same tester showed through the agent that a limit can return and fall again within a lost window, so a pod that had fitted was a critical `node-overcommit`.
That part was undone, which `TestLimitMayReturnAndFallWithinLostWindow` checks. Limiting it to an excess that has never alerted needs a stored mark on the counter, and was not tried.

**Remaining.** Such a snapshot is `safe`, also if it has the new `uid` beside a stale pod. `TestOpenBugs` has both expected failures.
New pods that exceed the limit only over several transactions, none of which raises `used`, are missed too: the ledger does not store which pods are stale.
