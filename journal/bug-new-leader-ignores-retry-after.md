# A new leader ignored Retry-After

**Found by** an independent tester (a model).

**How it showed.** A webhook answered 429 with `Retry-After: 600`, and the leader stopped. The next request came within a second.

**Cause.** The pause was kept in one process.

**Fix.** The end of the pause is committed with the cursor, and a new leader obeys it. A watchdog webhook has no cursor, and a node without quorum
still reports its outage.

**Tests.** `TestNewLeaderObeysRetryAfter`.

**Cost.** At most one commit for each pause. A restart no longer ends a pause; a change of the receiver's settings does.
