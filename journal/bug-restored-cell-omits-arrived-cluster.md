# A restored cell did not list a cluster that it owns

- **Found by** an independent tester (a model).
- **Symptom.** While that cluster's source was down, the fleet read `current` and its limits `within`.
- **Cause.** The status listed only clusters with input, not those that the directory had moved to the cell.
- **Fix.** Such a cluster is `unchecked` until its source reports, or until it is retired. Ending that by `clusters delete` was tried first, but the cell has nothing to delete.
  The first version listed every moved cluster without a status. An independent tester (a model) showed that a drain then revived deleted clusters, and that
  the status of one cluster listed the others as lost. The cell now records the candidates when it is confirmed, assigned ones too.
- **Test.** `TestRestoredCellListsAClusterThatArrivedAfterItsBackup`, `TestMovedClusterThatWasDeletedIsNotListed`.
- **Cost.** The field `unknown` of a confirmation.
