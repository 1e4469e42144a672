# A cluster that a restore had lost could not be deleted

**Found by** an independent tester (a model).

**How it showed.** A cluster was created and deleted after a backup. The restored cell listed it as unchecked and paged, but `clusters delete` answered 404.

**Cause.** Only the directory knew the cluster, and the deletion read the node's own state.

**Fix.** `clusters describe` and `clusters delete` also accept a cluster that the status lists as lost.

**Test.** `TestClusterThatARestoreHasLostCanBeDeleted` in `test/cells`.

**Cost.** None.
