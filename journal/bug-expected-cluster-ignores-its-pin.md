# An expected cluster was placed against its pin

**Found by** an independent tester (a model).

**How it showed.** With every cell up, a new cluster that `expected_clusters` named stayed in its home cell.

**Cause.** The home keeps a cluster that its status lists, and the status also lists expected ones.

**Fix.** Only clusters that have reported count.

**Test.** `TestExpectedClusterPagesUntilItReportsAtItsPin` in `test/cells`.

**A bug of that fix,** found by an independent tester (a model): if the source did not follow its redirect to a cell that did not expect the cluster, no cell listed it, and the fleet
read `current`. A move before the first report did that on the earlier build too. Without a shared configuration the home now keeps such a cluster, and the move is refused
(`TestUnreportedClusterGoesToNoCellThatDoesNotExpectIt`).

Another independent tester (a model) showed that the home was wrong if only a third cell expected the cluster. It now goes to a cell that expects it
(`TestUnreportedClusterGoesToTheCellThatExpectsIt`). A cell that does not answer at that moment is not considered, and neither is one that may not take the cluster:
a third tester showed that it otherwise went to a dedicated cell (`TestDedicatedCellGetsNoUnpinnedClusterThatItExpects`).

**Cost.** If the cell of its pin does not expect it, the cluster stays in a cell that does until a `rebalance`.
