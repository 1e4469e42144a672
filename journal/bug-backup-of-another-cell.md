# A cell that is restored from another cell's backup is confirmed

- **Found by** an independent tester (a model) of the operator's tools. **Open.**
- **Symptom.** The fleet's feed has the other cell's alerts twice, and the restored cell pages `cluster-unchecked` for a current cluster.
- **Cause.** `confirmCell` overwrites a confirmation of another name.
- **Failed attempt** (8a876de). Such an instance refused to serve. A second tester showed that it then paged nobody for its own clusters, that a cell restored under a new name never served, and that a later cell map bypassed the check. It was undone.
- **Test.** The expected failure `backup_of_another_cell_is_confirmed.py`.
