# A backfill misses a short-lived object of direct etcd transactions (open)

**Found by** a review of the known limits by a model.

**Cause.** A backfill counts a kind only at revisions that no other event explains.

**Attempt.** Counting every kind at every revision does notice the object. It was not kept: for 5,000 writes of pods and 20 kinds, in simulated time, the backfill took 105,170 requests and 51.6 s in place of 5,230 and 1.6 s.
A cluster with over 100 writes a second would never catch up after a restart of its API server, and would lose whole windows.

**No cheaper method exists with these requests.** Take any kind and revision that the agent does not read. In one history a direct transaction creates an object of that kind there, and the next revision deletes it. All other responses equal those of the history without it.

**Test.** `TestOpenBugTransientThatSharesRevisionsIsMissed` in `internal/source/kube/backfill`.
