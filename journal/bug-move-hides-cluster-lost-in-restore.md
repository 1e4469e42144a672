# A move hid a cluster that a restore had lost

- **Found by** an independent tester (a model).
- **Symptom.** After `cells move` or `cells drain`, the cluster was listed nowhere, and `status --fleet --exit-code` returned 0.
- **Cause.** Only the restored cell's confirmation listed the cluster, for one record. A move or a cancellation replaced that record.
- **Fix.** The record of such a move, and of its cancellation, has `lost`, and its owner lists the cluster. A confirmation also covers the moves to the cell
  that are pending, whose prepared state the restore may have lost.
- **Test.** `TestClusterThatARestoreHasLostStaysListedAfterMoves`.
- **Cost.** The field `lost` of a move.
