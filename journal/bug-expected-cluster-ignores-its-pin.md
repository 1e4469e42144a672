# An expected cluster was placed against its pin

**Found by** an independent tester (a model).

**How it showed.** With every cell up, a new cluster that `expected_clusters` named stayed in its home cell.

**Cause.** The home keeps a cluster that its status lists, and the status also lists expected ones.

**Fix.** Only clusters that have reported count.

**Test.** `TestExpectedClusterPagesUntilItReportsAtItsPin/america` in `test/cells`.

**Cost.** None.
