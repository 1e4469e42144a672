# A repeated forced recovery revokes the only intact node

**Found by** CI, and diagnosed by an independent reviewer (a model).

**How it showed.** Two nodes of three had lost their disks. Both got a request to force their recovery, and one a second request 50 ms later. The third node, which ran and had the only log, was revoked,
and the cell continued without its data.

**Cause.** The first request accepts the loss, and the node then waits for its peers' reports, and next for their entries. A request ended whichever wait it met, however new. Its revision named no wait.

**Fix.**

- A node that has found a majority's loss, or whose recovery was forced, revokes no peer until it has caught up. This does not depend on timing.
- The revision names the node and the wait. The command takes it from the status that it reports, and does not retry with another.
- A peer is revoked only after the same wait has lasted 1 s, so a request right after a start spares the running peers. The client retries meanwhile.

A first request to a node that has waited 1 s for a peer still revokes that peer, which is the command's purpose.

**Tests.** `TestRepeatedRecoveryKeepsTheIntactPeer`, `TestPeerThatFailsAfterAMajorityLossIsRevokedOnlyAfterARestart`, `TestForcedRecoveryKeepsAPeerThatWasJustProbed` and
`TestRecoveryRevisionEndsOnlyItsOwnWait`. `TestRecoveredDirectoryRegainsTheFleetConfiguration` repeats its requests again.

**Cost.** The command can take 1 s longer. Giving up a second peer during one recovery needs a restart of the waiting node. The status has the field `recovery_revision`.
