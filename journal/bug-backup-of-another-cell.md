# A cell that was restored from another cell's backup was confirmed

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The fleet's feed had the other cell's alerts twice, and the restored cell paged `cluster-unchecked` for a current cluster.
- **Cause.** `confirmCell` overwrote a confirmation of another name.
- **Fix.** A new instance whose state was registered under another name neither registers nor is confirmed. It answers 503 with both names, and counts as a trial restore, so it does not page.
- **Test.** `TestBackupOfAnotherCellIsNotConfirmed`.
- **Cost.** A restore cannot rename a cell. The refused cell shows as `awaiting-directory` in the fleet's status, but pages nobody.
- **Remaining.** A backup from before its cell's registration has no name to compare.
