# A restore did not recover the alerts of a cluster that had left and was deleted

- **Found by** an independent tester (a model).
- **Symptom.** A cell was backed up and raised an alert. The cluster moved, and was deleted. After a restore of the first cell, no feed had the alert, and the deleted epoch could not be sent again.
- **Cause.** The [copies of moved alerts](bug-restore-across-move-loses-alerts.md) were deleted with the verdicts, although a deletion keeps a cluster's alerts.
- **Fix.** A deletion keeps the copies. They expire `retention.alert_age` after it, or after the cluster's last move.
- **Tests.** `TestRestoredCellRecoversTheAlertsOfAClusterThatHasLeftAndWasDeleted`, `TestMovedAlertsOutliveADeletionByTheAlertAge`.
- **Cost.** The field `deleted_copies` of the store's state, and the disk space of the copies. A cell that starts empty can recover such an alert after its original would have expired.
  A node that replays an earlier build's deletion keeps copies that a peer lacks. No verdict depends on them, because a deleted epoch is not evaluated again.
