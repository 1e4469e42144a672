# A cell answered for a moved cluster from its own part

**Found by** a tester, who read from both cells during and after moves.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| `limits` read `within` for a tenant at 8 of 4, once in 37 moves. | The target answered before the move, and the source after it. | If the directory has a cluster that no report has, the cells are asked again. One that has moved through both rounds is `unchecked`. | `TestLimitCountsAClusterThatMovesWhileTheCellsAnswer` |
| `status --fleet` omitted a cluster of an unreachable cell. | It listed only what the node had last read from that cell. | It adds the clusters that have moved to that cell [since](fleet-status-lists-deleted-clusters.md). | `TestFleetStatusListsAMovedClusterOfAnUnreachableCell` |
| The owner's `alerts --cluster` and `incidents --resolved --cluster` lacked the time before a move, and `incidents report` got 404. | Alerts and resolved incidents stay in the cell that raised them. | The commands ask the other cells if the cluster has moved, and name a cell that does not answer. | `TestOwnerListsTheHistoryOfAMovedCluster` |
| The former cell's console was green or denied the cluster, and the owner's had no alerts. | A view knew only its cell's status. | A view counts the clusters of other cells and is then not green, names a cluster's owner with its addresses, and says where the earlier alerts are. | `TestConsoleNamesWhatOtherCellsHave` |

Calling every absent cluster `unchecked` was rejected, because a retired or deleted one is absent for good.

**Cost.** A fleet with such a cluster asks twice for each sample of its limits.
