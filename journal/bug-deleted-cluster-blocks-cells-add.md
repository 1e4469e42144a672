# A deleted cluster counted as a ledger when its cell joined a fleet

- **Found by** an independent tester (a model). [Keeping a joining cell's clusters](bug-joined-cell-loses-its-clusters.md) caused it.
- **Symptom.** `cells add` was refused for a name that the fleet has, also after `clusters delete` in the joining cell. A first cell map could likewise prefer the deletion to another cell's ledger.
- **Cause.** The cell's report did not tell a deleted cluster from a live one.
- **Fix.** It lists them apart. A deleted name stays in that cell, which refuses its old epochs, only if no other cell has the cluster.
- **Tests.** `TestDeletedClusterDoesNotBlockTheAdditionOfItsCell`, `TestFirstCellMapPrefersALedgerToADeletion`.
- **Cost.** The field `deleted_clusters` of a report.
