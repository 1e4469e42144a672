# A trial restore replaced the real cell map

- **Found by** an independent tester (a model). [Letting a refused cell offer its cell map](bug-restored-directory-serves-without-added-cell.md) caused it.
- **Symptom.** After a restore of the fleet, a trial restore of a newer backup on other addresses made the directory's cell answer every action with 503, also after the trial.
- **Cause.** The directory adopted a later cell map from any sender.
- **Fix.** The sender must be the instance that answers at its cell's servers. A restored directory, or one that lacks the cell, takes those from the offered map.
- **Test.** `TestTrialRestoreOfALaterBackupLeavesTheCellMap`.
- **Cost.** One more call for each offer.
