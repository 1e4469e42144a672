# A follower got no alert after its cell was failed over

**Found by** a tester, on a fleet of real processes.

**Effect.** `alerts --follow` with `--fleet` or `--cluster` retried the lost cell for good.

**Cause.** Feeds were opened only at the given servers, and a follower never read the cell map.

**Fix.** It reads the map every 30 s. After 3 s without a feed it asks the other cells, beside its retries: the fleet's feed continues at one of them, and a cluster's feed ends with the redirect that its cell would have sent.
Trying the other cells between the retries was rejected, because a paused node would then hold up every reconnection.

**Test.** `TestFollowersOutlastTheirCell`.

**Cost.** One request for each such follower in 30 s.
