# Replacing each disk as soon as its node was ready lost the history

**Found by** a review of the manual's caveats (a model).

**How it showed.** A `repairing` node answered `/readyz` with 200. Kubernetes' disruption budget, and any script that waits for that probe, could thus replace all three disks before one node had fetched the older verdicts and alerts.

**Cause.** Readiness said that a node can check, and was also read as leave to take the next one away.

| Option | Outcome |
|---|---|
| Ready only when `serving` | A node with a full store is then ready after minutes instead of 5 s, after every longer absence. Not built. |
| **Not ready while the `serving` nodes are a minority** | Chosen. The first replacement is as quick as before. The second waits until one of the two has fetched everything. |

**Fix.** `Node.IsHistoryAtRisk`. If no node is `serving`, all are ready, since the last copy is down or gone and the Service would have no endpoint. The node itself accepts and checks actions throughout.

**Tests.** `TestReplacementOfEachDiskOnceAllAreReadyKeepsTheHistory`, `TestNodesAreReadyWhileNoneHasTheHistory`.

**Cost.** While one node of three is down and another is `repairing`, a load balancer sends everything to the third.

**Backups after such a loss** got 503 for up to 30 days, so a second fault would have lost the ledgers too. A node now writes one as soon as every peer lacks all that it lacks itself.
The backup keeps the list of missing spans, so the restored cell refuses the same reads. A cell of one has no peer to ask, and takes them for lost at once (`TestCellThatHasLostHistoryCanBeBackedUp`).

**Open.** Nothing can return history after its last copy has been erased regardless. Moves still get 503 until it expires (`TestOpenBugLostHistoryBlocksMoves`), and the archive gets no checkpoint: a move's transfer and an export have no way to state a missing span.
