# A restore of etcd under a running API server read `current`

**Found by** an independent tester (a model).

**Symptom.** etcd went back from revision 354 to 202, and kube-apiserver kept running. An over-commit at 205 never alerted, and the cluster read `current` throughout.

**Cause.** The agent's revision probes are consistent lists, which the watch cache answers with its own revision once that is at least etcd's.
The cache kept 354 and skipped the new commits up to it.

**Fix.** The API server passes an exact list of one name to etcd. Each probe now makes such a list at the revision that the cache reported, which fails if etcd is behind.
Each load also compares the newest object of each built-in kind with etcd's. After a mismatch the agent sends nothing until the caches are rebuilt:
they report a lower revision, or none has the history before the stale one. The usual comparison with the cursor then starts a new epoch or records a lost window.

**Remaining.** The mismatch is remembered in memory. An agent that starts after etcd has passed the cache, and after each affected kind was written again, finds none.

**Test.** `TestCacheAheadOfEtcdIsRefusedUntilAPIServerRestarts` and `TestListFromAbandonedHistoryIsRefused` in `internal/source/kube/apiserver`.

**Cost.** Two reads of one etcd key a second, and one for each built-in kind every 15 s. Not measured.
