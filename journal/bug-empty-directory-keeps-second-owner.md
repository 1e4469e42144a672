# An empty directory kept a second owner

- **Found by** an independent tester (a model).
- **Symptom.** The directory's cell started empty, or from a backup older than the directory, while an added cell that its file lacked was down. It accepted that
  cell's cluster, and both cells owned it for good. Its violations raised no alert.
- **Cause.** A cell without a copy took the fleet for new. The two assignments had the same generation, so neither replaced the other.
- **Fix.** Without any copy, the directory is seeded only if a cell has clusters and has never lost data, if the file has several cells and none was restored, or after
  `cells confirm`. A rebuild supersedes two records of one generation, in favour of the cell that has kept its data.
- **Tests.** `TestEmptyDirectoryOfOneCellWaitsForAnAddedCell`, `TestCellsRestoredFromBeforeTheDirectoryWaitForAnAddedCell`, `TestSecondOwnerEndsOnceTheAddedCellCalls`.
- **Cost.** A new fleet of one cell needed `cells confirm`, until the fix below. The field `has_lost_data` of a report.
- **Left open** was a file with [several cells that are all empty](bug-empty-cells-accept-cluster-of-added-cell.md).

**A bug of that fix,** found by an independent tester (a model): with two added cells, the report of one settled the other's cluster for the
emptied cell, and the real owner dropped its ledger. An added cell now wins in any report (`TestReportOfAThirdCellLeavesAClusterWithItsFirstOwner`).
