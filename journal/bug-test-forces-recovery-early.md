# A test forced a recovery before every node had started

- **Found by** CI.
- **Symptom.** In `TestRecoveredDirectoryRegainsTheFleetConfiguration` the intact node exited, so the cell never had three ready nodes.
- **Cause.** The test forced the recovery 7 ms after a node's start, before that node had heard from the intact one. The cell then revoked it, as documented.
- **Fix.** The test first waits until both erased nodes report their lost writes. Its checks are unchanged.
- **Cost.** None.

**CI showed it again** on a busy machine: the test repeated the request until each node was ready, and a second request revoked the intact node. That was [a bug of the node](bug-repeated-recovery-revokes-intact-node.md).
