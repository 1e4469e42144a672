# A cluster that a restore had lost could not be deleted

**Found by** an independent tester (a model).

**How it showed.** A cluster was created and deleted after a backup. The restored cell listed it as unchecked and paged, but `clusters delete` answered 404.

**Cause.** Only the directory knew the cluster, and the deletion read the node's own state.

**Fix.** `clusters describe` and `clusters delete` also accept a cluster that the status lists as lost.

**Test.** `TestClusterThatARestoreHasLostCanBeDeleted` in `test/cells`.

**A bug of that fix,** found by an independent tester (a model): the cell does not know a lost cluster's epochs, so it accepted them again, and repeated alerts that a former cell had raised.
The deletion is now refused for a cluster that has moved or was created again. Another such tester showed that this check missed a name in `expected_clusters`, which it now covers.

**Cost.** Such a cluster can only be retired until its source reports.
