# A ledger panic erased the frozen charges

**Found by** a review of the documents (by a model).

**How it showed.** With an injected panic, the next snapshot charged a held device at its lowered cost, and 120 of 80 was `safe`.

**Cause.** A panic leaves the ledger half changed, so it was discarded.

**Fix.** The node remembers the step, reloads the cluster from its checkpoint and replays it. That step then skips the ledger, which waits for a snapshot. If the snapshot panics too, the ledger is still discarded, because its contents may be the cause. So it is after a panic in a new epoch's first step or in a change of the configuration.

**Test.** `TestFrozenChargesOutlastALedgerPanic`.

**Cost.** Each panic costs a replay of that cluster on every node. An export that meets a step unknown to its node fails once.
