# An agent stays stopped after a stale API server has restarted (open)

**Found by** a review of the known limits by a model.

**How it shows.** Without the permission for Leases, and in an idle cluster, no event distinguishes the new cache from that of a second stale server. The agent waits until it is restarted.

**Attempt.** The refusal also ended once the agent had a new connection, etcd had compacted the stale revision, and the [counts](stale-cache-that-lacks-objects.md) matched.
An independent tester (a model) broke that on real processes: a load balancer's reset gives a new connection to the same server, and both counts come from its cache until it has compared that with etcd.
The agent followed the stale cache within 7 s, and an over-commit read `clear`. The attempt was undone, because the original bug only leaves the cluster `unchecked`.

**What a fix needs.** Evidence of the server's start time, which its Lease and its metrics have. This agent may read neither.

**Test.** `TestOpenBugRestartWithoutEventsIsMissed` in `internal/source/kube/apiserver`. `TestStaleCacheStaysRefusedAfterACompactionAndANewConnection` excludes the attempt.
