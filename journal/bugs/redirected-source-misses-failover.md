# A source that was once redirected missed a failover

**Found by** a tester's random operations on a fleet, in three of the first six runs.

**Effect.** After a failover to a cell that was added since the redirect, the source retried the dead servers for good, and never resent 20 to 95 acknowledged actions.

**Cause.** Only a client without routes read the cell map every 30 s.

**Fix.** Every client that sends does.

**Test.** `TestRedirectedClientFollowsAFailoverToALaterCell`.

**Cost.** One request for each source in 30 s. A source still cannot find a successor if every cell that it knew 30 s earlier is gone.
