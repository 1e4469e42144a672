# export without --from failed after a move or an expiry

**Found by** an independent tester (a model).

**How it showed.** The command failed with 404 after a move and with 410 after verdicts had expired, although the node had history to export.

**Cause.** The default start came from the oldest checkpoint alone.

**Fix.** It is also above the expired verdicts, and above the version at which the cell adopted the cluster.

**Test.** `TestDefaultWindowStartsAfterExpiredVerdicts`. The move was rerun on real processes only.

**Cost.** The verdict store keeps `adopted_version`.
