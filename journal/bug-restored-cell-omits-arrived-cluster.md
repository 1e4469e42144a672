# A restored cell did not list a cluster that it owns

- **Found by** an independent tester (a model).
- **Symptom.** While that cluster's source was down, the fleet read `current` and its limits `within`.
- **Cause.** The status listed only clusters with input, not those that the directory had moved to the cell.
- **Fix.** Such a cluster is `unchecked` until its source reports, or until it is retired. Ending that by `clusters delete` was tried first, but the cell has nothing to delete.
- **Test.** `TestRestoredCellListsAClusterThatArrivedAfterItsBackup`.
- **Cost.** A cluster that is moved before its first action is `unchecked` too.
