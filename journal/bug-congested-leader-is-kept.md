# A leader whose uplink was slower than the load was never replaced

**Found by** an independent tester (a model).

**How it showed.** With 4 Mbit/s from the leader to its peers, 264 of 300 requests were still open at the end, with no warning.

**Cause.** Heartbeats and some large messages arrived in time, so no link was impaired.

**Fix.** A leader steps down if an entry waits a second for a majority of healthy followers, and tells its peers not to return the groups for two minutes.
A first version did not help: the backlog of its appends kept renewing its lease, so it won again. Followers now ignore the appends of a term that its leader has ended.

**Test.** `TestLeaderWithCongestedUplinkIsReplaced`, `TestUniformlyCongestedUplinksSettleOnALeader`. With the first case on real nodes, 0 of 300 requests took over 3 s, in three runs.

**Cost.** One more notice in the peer protocol. If all uplinks are too slow, each node steps down once in two minutes, and its uncommitted entries are sent again.
