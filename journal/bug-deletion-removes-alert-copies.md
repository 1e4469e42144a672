# A restore does not recover the alerts of a cluster that has left and was deleted (open)

- **Found by** an independent tester (a model).
- **Symptom.** A cell is backed up and raises an alert. The cluster moves, and is deleted. After a restore of the first cell, no feed has the alert, and the deleted epoch cannot be sent again.
- **Cause.** The [copies of moved alerts](bug-restore-across-move-loses-alerts.md) are deleted with the verdicts. The alert is then lost like anything else after a backup.
- **Why it is open.** The copies expire with their epoch's verdicts. Keeping them needs a retention of its own, and changes what a deletion in an existing log does on replay. That was not built.
- **Test.** `deletion_removes_alert_copies.py` is the expected failure.
