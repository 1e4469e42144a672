# An empty replacement of a cell confirmed itself

- **Found by** an independent tester (a model).
- **Symptom.** With `expected_clusters` configured, it acknowledged another cell's cluster, whose violation got no verdict.
- **Cause.** An expected cluster is in the status, so the cell passed for an upgraded one that has clusters.
- **Fix.** Only clusters that have reported count.
- **Test.** `TestExpectedClustersDoNotConfirmAnEmptyCell`.
- **Cost.** None.
