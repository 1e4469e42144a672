# An agent that starts long after a restore of etcd trusts a stale cache

**Found by** an independent tester (a model), as the remainder of [an earlier fix](bug-restored-etcd-behind-cache.md). Open.

**Symptom.** etcd is restored, and the API server keeps running. An agent starts after etcd has passed the cache's revision and each affected kind was written again. It loads objects of the abandoned history, and lacks commits that the cache skipped.

**Cause.** The agent compares only the newest object of each kind with etcd's, and that is a later write which both have.

**Why there is no fix through the API server.** A client cannot ask for etcd's list. In `k8s.io/apiserver` 0.37.2, `Cacher.ShouldDelegateExactRV` and `ShouldDelegateContinue` pass a list to etcd
only if it has a single name, or the cache has no snapshot of that revision. Reading every cached object by name would take one request for each, at each load, and still not find an object that the cache lacks.

**Extent.** By that source, exact lists come from the cache only with `ListFromCacheSnapshot`, the default from 1.34. The same release compares each cache with etcd every five minutes, and stops using its snapshots after a mismatch.
That bound was read, not measured. The etcd source does not use the cache.

**Test.** The expected failure `TestOpenBugStaleCacheIsTrustedAfterNewerWrite` in `internal/source/kube/apiserver`.

**Later.** Each load now compares a sample of every age, which is all of a kind with up to 32 objects. A cache that only lacks objects, or whose abandoned ones the sample misses, is still trusted. The expected failure is now `TestOpenBugStaleCacheThatOnlyLacksObjectsIsTrusted`.
