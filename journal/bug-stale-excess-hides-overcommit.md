# A predecessor's pods hid an over-commit by new pods

**Found by** an independent tester (a model), on a cell of three.

**Symptom.** A node with 7 of 8 GPUs in use returned with a new `uid` and 4 GPUs, which is rightly silent. One snapshot or transaction then replaced the stale pod by new ones that took 6. That was `safe` and never paged. So it was for a named device.

**Cause.** An action was blamed only if it raised `used`, and the former `used` included the stale pods.

**Fix.** On a node or device with a `uid`, an action is also blamed if what it adds exceeds the limit by itself, both before and after. Sent as single actions, those changes would have alerted in any order, unless the limit was higher in between.

**Test.** `TestStaleExcessHidesNoOvercommitOfNewHolders` in `internal/engine/ledger` fails without the fix. `test/model` has the same decision.

**Cost.** No format changes. A cell that replays such an action from the log of an earlier commit keeps the stored verdict and disputes it. Speed was not measured.

**Remaining.** If one snapshot has the new `uid`, a stale pod and the new pods, and those fit the former limit without raising `used`, it is `safe`. They may have been bound to the predecessor within the lost window, and a `bind` does not state its node's `uid`.
`TestOpenBugs` has the expected failure. New pods that exceed the limit only over several snapshots or transactions, none of which raises `used`, are missed too: the ledger does not store which pods are stale.
So are those of a device that need a raised holder, or one with `draws_from`, to exceed the limit.

**Regression,** found by another independent tester (a model). A stale charge that moved to a child counter, or whose reservation was stated later, counted as added: a false `counter-overcommit`.
A device now counts only the undrawn amounts of new holders. `TestStaleExcessBlamesNoMoveOrReservation` fails without that.

**Second regression,** found by the same tester through the agent. A node without published GPUs at both ends of a lost window blamed a pod that fitted in between. A node's limit of 0 no longer counts: `TestUnpublishedLimitDoesNotBoundLostWindow`.
A positive limit that returns and falls again within the window still does, because a real over-commit gives the same snapshot. The node is then over its limit, so that alert was kept instead of the missed one. `TestOpenBugs` has the expected failure.
