# A confirmed drain lists a deleted cluster, which could not be deleted again (partly open)

- **Found by** an independent tester (a model).
- **Symptom.** After `cells confirm --drained`, a deleted cluster of that cell paged as `unchecked`, and `clusters delete` answered 409.
- **Cause.** The new record dropped `deleted`, so the cluster counted as a lost one whose unknown epochs can have alerts in a feed.
- **Failed attempt.** Keeping only `deleted` ended the page. But if the cluster had reported again after the backup, the status said "No cluster is known" although a live ledger was lost.
  The backup is the same in both cases, so the cluster must be listed in both.
- **Fix.** The record has `deleted` and `lost`. The cluster is listed, and can be deleted: a feed with alerts of a later epoch would have come with a later record.
- **Test.** `TestConfirmedDrainListsADeletedClusterUntilItIsDeletedAgain`.
- **Cost.** None.

**Still open.** It pages until that deletion. `TestOpenBugConfirmedDrainListsADeletedCluster` is the expected failure.
