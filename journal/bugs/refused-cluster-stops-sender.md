# One refused cluster stopped the other clusters of a `Sender`

**Found by** two testers, with a `Sender` and `plimsoll send` against a real cell at `limits.ledger_bytes`.

**Effect.** After a snapshot of the refused cluster, or of one that shared a batch with it, 800 of 800 later violations of a healthy cluster had no alert.

**Cause.** A batch was acknowledged only as a whole. The snapshot's batch waited for a mixed batch that never ended, and took the actions of other clusters with it.

**Fix.** Order and acknowledgement are for each cluster. A batch that is partly refused, or partly waits, for 500 ms is split by cluster, with the code that splits a redirected batch.
Each part reports its clusters when it is durable, so a part for a cell that is down no longer holds back the snapshots of another cell either.

The accepted part is sent once more instead of being taken as acknowledged: a 429 does not say whether the client must keep it for an archive.

**Tests.** `TestSnapshotBehindRefusedBatchStopsNoOtherCluster`, and `TestSenderKeepsTheOrderOfEachClusterThroughRefusals`, whose 12 seeds all failed before.

**Cost.** One decode and one duplicate for each batch that is refused for 500 ms. The parts of a split batch are binary, whatever `Options.Encoding` is.
