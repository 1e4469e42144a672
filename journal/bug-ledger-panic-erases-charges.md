# A ledger panic erased the frozen charges

**Found by** a review of the documents (by a model).

**How it showed.** With an injected panic, the next snapshot charged a held device at its lowered cost, and 120 of 80 was `safe`.

**Cause.** A panic leaves the ledger half changed, so it was discarded.

**Fix.** The node remembers the step, reloads the cluster from its checkpoint and replays it. That step then skips the ledger, which waits for a snapshot.

The first fix still discarded the ledger after a panic in that snapshot, in a new epoch's first step or in a change of the configuration, and in `plimsoll check`.
Those steps are now skipped in the same way, and a ledger that waits gets its configuration with the snapshot. `check` cannot replay, and leaves the rest of the cluster `unchecked`.

**Test.** `TestFrozenChargesOutlastALedgerPanic`, the three `TestFrozenChargesOutlastAPanicIn` tests, and `TestEmptyLedgerDoesNotReplaceOneThatCannotBeReplayed`.

**Cost.** Each panic costs a replay of that cluster on every node. An export that meets a step unknown to its node fails once.
If the ledger's own contents make every snapshot panic, the cluster stays unchecked until an operator deletes it.
