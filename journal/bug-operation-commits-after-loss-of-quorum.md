# A silence that got 503 applies when the quorum returns

- **Found by** an independent tester (a model). Open.
- **Symptom.** All nodes were partitioned just after the leader had appended a silence. The operator got 503. The entry committed 20 s later, in 4 of 6 runs, and muted the next breach. A closure behaves alike.
- **Cause.** `applyOperation` measures a request's age by the times of the entries before it. No entry commits during the outage.
- **No fix was found.** The leader may have committed that entry and replied 200 just before the partition. The other nodes' logs are the same in both histories, so a new leader that discards
  the entry for its age would also discard an acknowledged one. A second, confirming entry has the same problem itself. No code was changed.
- **What holds.** The operation is ordered before every later entry, so the first list that a node with quorum returns shows whether it applied.
- **Test.** `TestOpenBugOperationCommitsAfterALossOfQuorum` is the expected failure.

What remained is taken up in [requests-and-their-history.md](requests-and-their-history.md).
