# A restored cell accepted the deleted epoch of a cluster that had arrived later

- **Found by** an independent tester (a model).
- **Symptom.** A deleted cluster moved to a cell, as in a drain. That cell was restored from an earlier backup, and acknowledged the deleted epoch again.
- **Cause.** The number of the deleted epoch moved only with the cluster's state, which the backup lacked.
- **Fix.** The directory's record has `deleted_epoch`. Before it opens the cluster, the owner stores that number in its lease table, from which admission and agents read it.
- **Test.** `TestRestoredCellRefusesTheDeletedEpochOfAClusterThatArrivedLater`.
- **Cost.** One optional field of a record, and one command of the lease table.
- **Limit.** A restore still undoes a deletion if its backup has the cluster's state, or if no record has followed the deletion.

Another independent tester (a model) showed that `cells confirm --drained` dropped the number, which it now keeps (`TestConfirmedDrainKeepsADeletedEpochRefused`). It still lists a deleted
cluster as `unchecked`, because the drained cell may have had a later epoch.
That has [its own entry](bug-confirmed-drain-lists-deleted-cluster.md).
