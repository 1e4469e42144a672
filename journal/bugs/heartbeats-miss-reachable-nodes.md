# Heartbeats never reached the last nodes of five

**Found** by a test of a five-node cell whose first three nodes a quiet `Sender` could not reach. The cluster read `source-silent` for 71 of 75 s, and paged.

**Cause.** The [later hedge for heartbeats](../agent-hedges.md) applied to every hedge, so a heartbeat expired after three nodes. An expired request marks no node as slow, so the next one tried the same three.

**Fix.** Only the first hedge waits for 450 ms.

**Test.** `TestHeartbeatReachesTheLastOfFiveNodesWithinItsLifetime` in `client`.

**Cost.** A heartbeat that the leader holds for over 450 ms can reach two followers instead of one, within the budget for hedges.
