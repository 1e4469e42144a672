# A page took over 5 s after an API server failed

**Found by** `BenchmarkAPIServerFailure`: 5.5 to 5.9 s in release 0.3.0, and up to 8.1 s after its failover for a lost etcd member was added.

**Cause.** The ping's timeout and two waits for a bookmark summed to the promised 5 s. A replaced connection also waited for the next round of watches, and a backfill preceded its wait for a bookmark.

**Fix and cost.** See [the design note](../backfill.md#under-five-seconds).

**Tests.** `TestSilentConnectionIsReplacedBeforeItsPingTimesOut`, `TestIdleConnectionWithoutPingsIsNotSilent`, `TestBookmarkArrivesDuringBackfill`. Only the benchmark shows the earlier restart of the watches.
