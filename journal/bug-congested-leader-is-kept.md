# A leader whose uplink was slower than the load was never replaced

**Found by** an independent tester (a model).

**How it showed.** With 4 Mbit/s from the leader to its peers, 264 of 300 requests were still open at the end, with no warning.

**Cause.** Heartbeats and some large messages arrived in time, so no link was impaired.

**Fix.** A leader steps down if an entry waits 3 s for a majority of healthy followers, and is then unhealthy for ten minutes. Two versions failed:

1. The backlog of its appends kept renewing its lease, so it won again. Followers now ignore the appends of a term that its leader has ended.
2. The limit was a second, and the node was only left out of routine transfers. An independent tester (a model) showed that one burst on equal
   links then made all three leaders step down in turn, which stalled the cell for 10 s, and that the slow node led again after a failover.

**Test.** `congestion_test.go` in `internal/raftlog/replica`. With the first case on real nodes, 7 to 16 of 400 requests took over 3 s in three runs,
at most 4.7 s, and none stayed open.

**Cost.** The requests of the first seconds are late, and so again every ten minutes while the preferred node's uplink stays slow. If all uplinks are too
slow, one node of three or two of five step down in that time, and their uncommitted entries are sent again.

**Still open,** found by an independent tester (a model): a second congested leader within the ten minutes stays, because the first still counts as unhealthy
(`TestOpenBugSecondCongestedLeaderStays`). An attempt required only one healthy follower in a majority of ready ones. It passed that case in the simulation, but
`TestUniformlyCongestedUplinksSettleOnALeader` then failed, and the median alert of the tester's script still took over 12 s. It was dropped.
