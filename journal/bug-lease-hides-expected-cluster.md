# A lease hides a cluster that only another cell expects (open)

- **Found by** an independent tester (a model). It remains of [an earlier fix](bug-expected-cluster-ignores-its-pin.md).
- **Symptom.** Cells have their own configurations, and the only one that expects a cluster is unreachable or may not take it. The source takes its lease and never reports. No status lists the cluster.
- **Cause.** The lease assigns the cluster to a cell that does not expect it, and the other cell awaits only names without an owner.
- **Failed attempt.** Every assignment got `lost`, so that its owner listed it until it reported. The test passed, but one empty audit request or one lease without a holder then made
  any name, a mistyped one too, an `unchecked` cluster, and the fleet's exit code 3. Marking only the names that another cell expects cannot cover a cell that does not answer,
  and would make every new cluster wait for a call to each cell.
- **Test.** `TestOpenBugLeaseHidesAClusterThatOnlyADedicatedCellExpects` is the expected failure.
