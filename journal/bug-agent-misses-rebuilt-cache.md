# The agent stayed stopped after a restore of etcd

**Found by** an independent tester (a model), on a real API server.

**Symptom.** etcd was restored, and the API server restarted as the agent asked. If the store passed the stale revision before the agent reconnected, the agent never resumed.

**Cause.** A cache counted as new only if it was below the stale revision or had no history before it. One that starts below that revision and passes it is neither.

**Fix.** At the detection, the agent finds etcd's revision by a binary search with exact lists. No later cache has history before that revision.
If the stale caches do, the loss of that history proves the restart. Without that condition, a stale cache that started after the backup would pass as new.

**Remaining.** If the stale API server started after the backup, the former test applies, and the agent may need a restart. The cluster reads `unchecked` meanwhile.

**Test.** `TestRebuiltCacheIsAcceptedAfterItPassesStaleRevision` and `TestStaleCacheThatStartedAfterBackupStaysRefused` in `internal/source/kube/apiserver`.

**Cost.** At each detection, one read for each bit of the revision and up to two watches. Not measured.
