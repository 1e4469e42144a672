# A restore hid the lost window of a cluster that its backup lacked

- **Found by** an independent tester (a model).
- **Symptom.** The source continued with a snapshot. Unchecked versions and the frozen charges were gone, with no page and exit code 0.
- **Cause.** The cell took that snapshot for the cluster's attachment, before which nothing is expected to be checked.
- **Fix.** Before it is confirmed, the cell marks each cluster that it owns and lacks. The mark moves with the incidents. The first window of such a cluster pages, and counts in the status.
- **Test.** `TestSnapshotOfAClusterThatARestoreHasLostReportsItsWindow`.
- **Cost.** One command and two fields of the incidents' state, and `reattached` in the status. The window starts at version 1, because the earlier verdicts are lost too.
