# One partitioned node of the directory's cell blocked `cells add`

- **Found by** an independent tester (a model). The [check of every node's file](bug-empty-cells-accept-cluster-of-added-cell.md) caused it.
- **Symptom.** A follower could not reach its peers, but its API answered. `cells add` failed with 503, although the cell had quorum.
- **Cause.** A node listed the cells of its file only in its report of the directory, which needs quorum.
- **Fix.** `GET /v1/directory?file=true` reads only the file. A partitioned node's stale file still refuses the addition.
- **Test.** `TestCellIsAddedWhileANodeOfTheDirectoryIsPartitioned`.
- **Cost.** One parameter of a call between nodes.
