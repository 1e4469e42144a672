# The fleet's status listed deleted clusters of a cell that was not current

**Found by** `TestRestoreListsADeletedClusterOnlyIfItWasCreatedAgain`, in one of two runs of CI. It read the status while the restored cell still waited for the directory.

**Cause.** [The fix for an omitted cluster](cell-answered-for-the-fleet.md) listed every cluster that the directory gives to such a cell. The directory keeps its record when a cluster is deleted.

**Fix.** Only a cluster that has moved there since the node last read that cell's status is added.

**Test.** `TestFleetStatusOmitsDeletedClustersOfAnUnreachableCell`.

**What remains.** A node that has not read the cell since a move lists that cluster as `unchecked` even if it was deleted meanwhile, until the cell answers.
