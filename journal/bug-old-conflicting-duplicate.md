# An old conflicting duplicate is dropped (open)

**Found by** a review of the documented limits (a model).

**How it showed.** The same ID with other content is acknowledged and its window stays `clear`, once the first copy is older than both 70 minutes and 2^20 actions.

**Cause.** The first copy's digest has expired.

**Fix.** None. Keeping each epoch's newest 2^20 digests has narrowed it. Two further remedies were rejected without being built. Digests for 30 days at 30,000 actions/s take about 390 GB on each node. Counting every arrival without a digest as a fault would let an identical retry turn a `clear` window `unchecked`. Sampled digests, which would notice a restored source but not one conflict, were not tried.

**Test.** `TestOpenBugs` in `internal/engine/cluster`, an expected failure.
