# The agent exited when a node that had missed a move redirected it

- **Found by** an independent tester (a model).
- **Symptom.** After a move, the new cell lost its quorum, had a partitioned node, or was restored. The agent and its standby exited with "307 Temporary Redirect".
- **Cause.** Such a node redirects to the former owner, which redirects back. The agent took the last redirect for a permanent error. At its start it also took one for a cell without own counters.
- **Fix.** Both calls are retried after a redirect, as while the cell is unavailable.
- **Tests.** `TestRedirectBetweenCellsIsRetried`, `TestRedirectIsNotTakenForAnEmptyListOfCounters`.
- **Cost.** None.
