# A restore omitted a cluster that was created again

**Found by** an independent tester (a model).

**How it showed.** A cluster was deleted, its cell was backed up, and its next epoch reported. After a restore, with its source silent, the fleet was `current`
without it. Conversely, a deleted cluster that had moved to the cell after the backup came back as `unchecked`.

**Cause.** The directory knew neither of a deletion nor of later input. A restored cell took a deletion in its backup as final, and every arrival as a live cluster.

**Fix.** The owner creates a record with `recreated` when a deleted cluster has input again. The move of a deleted cluster has `deleted`.

**Test.** `TestRestoreListsADeletedClusterOnlyIfItWasCreatedAgain`.

**Cost.** Two optional fields in a record. Requests that are in flight when the record is committed can get a 503, which sources retry.

**What remains.** As with the assignment of a new cluster to its home, the directory gets the record only at the next synchronization.
The [deleted epoch of an arrival](bug-restore-accepts-deleted-epoch.md) has its own fix.
