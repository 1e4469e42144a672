# A joining cell sent its agents away with a redirect of a read

- **Found by** an independent tester (a model), with the real agent.
- **Symptom.** A running cell restarted with a file that did not list its cluster. Before `cells add`, the agent left for the default cell and started a second ledger there.
- **Cause.** [The earlier fix](bug-joined-cell-loses-its-clusters.md) covered only actions, and ignored retired clusters. A status query got a redirect with the file's cell map, by which the client routes everything.
- **Fix.** Until it has a copy of the directory, a cell puts that map in no reply if it misroutes one of its clusters, or if the node cannot tell yet. That covers reads, moves and `GET /v1/cells`.
- **Test.** `TestJoiningCellSendsNoCellMapThatMisroutesItsCluster`.
- **Follow-up.** `cells confirm` read `GET /v1/cells`, which could then wait for it. It reads the directory's report instead (`TestFirstCellMapIsConfirmedAtACellWithAnUnlistedCluster`).
- **Cost.** Until then those requests get 503, and so does a query about a cluster that the cell does not have.
