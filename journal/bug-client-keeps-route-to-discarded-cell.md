# A running source keeps its route to a cell that a restore has discarded (open)

- **Found by** an independent tester (a model).
- **Symptom.** A cell was added after the backups, and got a cluster. The other cells are restored and confirmed without it. The agent retries that cell until it restarts, and the cluster is `unchecked`.
- **Cause.** Only [redirects](bug-client-keeps-route-after-fleet-restore.md) make a client accept a lower revision, and a cell that is switched off sends none.
- **Why it is open.** No code was attempted. The client gets the same map from a directory with rolled-back disks while the added cell is merely down. That one would acknowledge the actions, and drop them later.
- **Test.** `TestOpenBugClientKeepsItsRouteToACellThatARestoreHasDiscarded` is the expected failure.
