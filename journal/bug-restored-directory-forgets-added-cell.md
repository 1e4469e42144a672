# A restored directory accepted the clusters of a cell that was added later

- **Found by** an independent tester (a model).
- **Symptom.** After a restore from before `cells add`, the directory's cell acknowledged a cluster that had moved, and the added cell stopped checking. Adding that cell again dropped those actions.
- **Cause.** The directory rebuilds itself only from the cells in its backup. A caller with a later cell map withdrew its own confirmation.
- **Fix.** That caller sends its cell map. The directory adopts it, acknowledges nothing, and rebuilds itself again.
  Until the first call, 250 ms if that cell is up, the directory still accepts its clusters: nothing that it has names the cell.
- **Test.** `TestRestoredDirectoryLearnsOfACellThatWasAddedLater`.
- **Cost.** The field `layout` of an update.
