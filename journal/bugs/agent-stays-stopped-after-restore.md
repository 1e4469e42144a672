# An agent stayed stopped after a stale API server had restarted

**Found by** a review of the known limits by a model.

**How it showed.** Without the permission for Leases, and in an idle cluster, no event distinguished the new cache from that of a second stale server. The agent waited until it was restarted.

**Cause.** Only such evidence ended the refusal.

**Fix.** It also ends once the agent has a new connection, etcd has compacted the stale revision, and the [counts](stale-cache-that-lacks-objects.md) match. Nothing can then read the abandoned history, and the load makes the comparisons of a new agent.

**Test.** `TestRestartWithoutEventsIsAcceptedAfterTheNextCompaction` in `internal/source/kube/apiserver`.

**Cost.** The wait lasts until the compaction, by default up to 10 minutes, and its versions are a lost window.
