# A node with a new disk said `serving` before it had the logs

**Found by:** an independent tester (a model).

**How it showed:** replacing the disks one at a time, and waiting for `serving`, could destroy the only copy of a log.

**Cause:** the catch-up check skips a group that gives no proof, and the status replaced the phase that knew of the vote floor with
`serving`.

**Fix:** a node has not caught up while it has a vote floor, or while the write that ends one is unsynced. That decides the phase, `/readyz`
and admission.

**Test:** `TestReplacedNodeIsNotServingBelowItsVoteFloor`.

**Cost:** such a node answers 503 until all its logs have reached their floors. Not measured.
