# A restore omits a cluster that was created again while the directory was down (open)

- **Found by** an independent tester (a model).
- **Symptom.** A deleted cluster moves, and its next epoch reports while the directory is down. Its cell is then restored, and the fleet is `current` without it.
- **Cause.** The move says that the cluster is deleted, and the record of its new epoch was only in the lost log.
  A cluster that first reports during such an outage is omitted likewise.
- **Failed attempt.** The restored cell ignored `deleted` in a move. The script passed, but a cluster that had stayed deleted came back as `unchecked`, and `TestRestoreListsADeletedClusterOnlyIfItWasCreatedAgain` failed.
- **Why it is open.** With and without the new epoch, the backup and every other cell have the same state, so the restored cell must give one answer for both. Only refusing a new cluster until
  the directory has its record avoids that. It would leave the cluster unchecked in every outage of the directory, which the documentation promises not to do.
- **Test.** `restore_omits_recreated_cluster.py` is the expected failure.
