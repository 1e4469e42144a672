# A restore of etcd that changed no followed object was missed

**Found by** earlier testers (models), and listed as two known issues.

**How it showed.** If the two histories differed only in objects that were compacted, no epoch started. The agent could also miss the restart of a stale API server, and stay stopped. A restore together with a changed mapping was not compared at all.

**Cause.** All evidence came from the followed kinds, which an idle cluster does not write.

**Fix.** The cursor has a digest of the Leases of `kube-system` at a recent revision, which every mapping can compare. The events of Leases also show a new cache.

**Rejected.** Starting an epoch whenever the newest write is compacted would page at each restart of an agent in an idle cluster.

**A regression,** found by an independent tester (a model). After Leases had moved to a second etcd, no agent resumed, because that etcd lacked the digest's revision. The agent now checks the revision sequence before each read (`TestLeasesOfAnotherStoreHaveNoDigest`).

**Remaining.** Without the permission, or if the restored etcd has compacted the digest's revision too, nothing that the agent can read differs between the histories.
For a compacted difference no fix exists. Let the agent stop at revision r. In one history etcd then runs on and compacts r-1. In the other it is restored, creates and deletes a pod, reaches r with equal objects, and compacts r-1.
A compaction leaves only the objects at r and the later commits, which are equal. So an agent that starts an epoch in the second history also pages in the first, which is an ordinary restart in an idle cluster.
An uncompacted object of a custom kind could be found by a second watch of that kind. That was not built, because such a watch can mark the kind as failed.

**Test.** `TestLeasesShowARestoreWhoseDifferenceIsCompacted` in `internal/source/agent`, and `TestLeasesShowTheRestartOfAnIdleAPIServer` in `internal/source/kube/apiserver`.

**Cost.** One list of one namespace and three empty lists every 2 s for each agent, and about 70 bytes in the cursor.
