# A breach that began and ended while the agent was down never pages (open)

**Found by** an independent tester (a model).

**How it shows.** A tenant's pod had no NetworkPolicy for 30 s while the agent was down. The replay raised the alert, but opened no incident. Conversely, a breach of under
2 s pages if the agent dies during it.

**Cause.** A rule's delay is measured between the `time` of two actions, and the agent states the time of reception. In a replay those are milliseconds apart.

**Fix.** None was built. Neither a watch event nor an etcd revision has a commit time, and a deleted NetworkPolicy has no time of its deletion, so the two commits do not
give the duration. These approximations were considered:

| Option | Obstacle |
|---|---|
| Page every replayed breach | Each restart of the agent pages routine work, such as a pod's address that is reused at once. |
| Estimate commit times from the timestamps in neighbouring commits | They have a resolution of 1 s, clients can write most of them, and an idle cluster has none. |

Two histories were then compared on a real API server. A policy was created, and created again 10 s later. One deleted it at once, and the other just before the second creation.
Their watch events differed only in UIDs, revisions and a common shift of the timestamps. So no use of those events pages the breach of 10 s without paging the brief one.
A fix needs another record of time, such as the writes of a Lease. That was not tried.

**Test.** `replayed_breach_never_pages.py` in `test/knownbugs`, an expected failure.

What remained is taken up in [replayed-breaches.md](replayed-breaches.md).
