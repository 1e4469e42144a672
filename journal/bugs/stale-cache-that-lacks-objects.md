# A stale cache that only lacked objects was trusted (partly open)

**Found by** a review of the known limits by a model.

**How it showed.** etcd was restored under a running API server, whose cache skipped the creation of a pod. A new agent accepted that cache, which would also omit the pod's deletion.

**Cause.** The agent compared a sample of the listed objects with etcd, and no sample shows an absence. Where exact lists come from etcd, it compared etcd with itself.

**Fix.** Once a minute the agent compares the count of a consistent list, which comes from the cache, with that of an exact list. Three mismatches, the last with an enumerated list, mark the cache as stale and end the running watches.
In the source of Kubernetes 1.37, the API server compares each cache with etcd every 5 to 10 minutes, and after a difference sends exact lists to etcd. Before 1.34 it always does.

**Remaining.** Until that comparison the cache answers every list but that of one name, so nothing shows a name that the agent does not know. Equal counts and custom kinds are not covered. Comparing whole lists was not tried: only an unpaged one comes from the cache.

**Test.** `TestCacheThatLacksAnObjectIsRefusedUntilItIsRebuilt` in `internal/source/kube/apiserver`, and `TestCacheThatOnlyLacksAnObjectIsRefusedUntilItsAPIServerRestarts` on a real API server, with exact lists sent to etcd by a feature gate. No test waits for the periodic comparison.

**Cost.** Two lists of one object for each built-in kind, once a minute. Not measured in a large cluster.
