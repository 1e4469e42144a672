# After a restore of etcd, the agent can miss the API server's restart

**Found by** an independent tester (a model), as the remainder of [an earlier fix](bug-agent-misses-rebuilt-cache.md). Open.

**Symptom.** The stale API server had started after the backup. It is restarted, and the store passes the stale revision before the agent reconnects. The agent stays stopped, and the cluster reads `unchecked`, until the agent is restarted.

**Cause.** The proof of a restart is that the caches have lost their history from before the restore. This server never had it.

**Rejected fix.** A cache never regains history, so an earlier start of its history than at the detection shows another process. But that can be a second stale API server behind the same address, which is what the agent reaches
while the servers are restarted one by one. It would then load the abandoned history and read `current`. Waiting is the smaller fault. The agent's permissions show no identity of the process that answers.

**Test.** The expected failure `TestOpenBugRestartIsMissed` in `internal/source/kube/apiserver`.

**Later.** The agent now compares the first cached event after the restore with etcd. A stale cache has skipped all of etcd's events up to its revision, and has every abandoned one since its start, so either an event of etcd or a missing abandoned one shows a new cache. A second stale server shows neither. Without any such event the agent still waits (`TestOpenBugRestartWithoutEventsIsMissed`). The tests are `TestCacheThatStartedBeforeTheStaleRevisionIsJudgedByItsEvents` and `TestAPIServerThatOutlivesARestoreIsRefusedUntilItRestarts`.
