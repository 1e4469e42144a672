# A node that restarted without quorum listed a deleted cluster

**Found by** an independent tester (a model).

**How it showed.** The cluster was deleted after the node's checkpoint. The status listed it as "unchecked up to 200" until quorum returned.

**Cause.** The [versions found in the log](bug-loading-node-omits-later-entries.md) counted until the node had caught up, whatever followed them. In an idle
cell the disk also lacks the commit index of the deletion's result, so the verdict store keeps the cluster.

**Fix.** Such a version counts only until the pipeline has read its entry. A node that has not caught up omits the epochs that its own steps have deleted.
Another tester (a model) showed that this still listed the cluster during the replay, so the first read of the log now follows the committed deletions too.

**Test.** `TestRestartWithoutQuorumOmitsADeletedCluster`, `TestRestartWithoutQuorumListsTheEpochAfterADeletion`, `TestNoStatusAfterARestartListsADeletedCluster`.

**Cost.** The field `is_fenced` in the header of a cluster's file. A node whose disk lacks the commit of the deletion still lists the cluster as unchecked: that is its newest
committed state.
