# After `recover`, the fleet's configuration reached no other cell

- **Found by** an independent tester (a model).
- **Symptom.** A rule that was on for the fleet gave `safe` in the other cells.
- **Cause.** The recovered directory had lost a revision but stayed confirmed, so it used that number again. Copies are compared by revision.
- **Fix.** A confirmation names the cell's last loss of data. After another, the cell waits as a restored one does, and so also learns which clusters have left.
- **Test.** `TestRecoveredDirectoryRegainsTheFleetConfiguration`.
- **Cost.** After `recover` a cell of a fleet waits for the directory, and the directory for every cell.
