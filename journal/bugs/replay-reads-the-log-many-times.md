# A replay reads the log many times

**Found by** a [run of three cells at full load](../faults-at-full-load.md). A restarted node needed over 50 s for its replay, and collected garbage three times a second.

**Cause.** A dispatcher whose queues are full detaches its largest cluster, which then reads and parses the whole log by itself. That isolates a stuck cluster. But in a replay the queues are always full, so one cluster after another was detached.

**Fix.** While a dispatcher is 16 MiB behind its log, it waits for its clusters, unless one holds half of the queued bytes or no read has started for 1 s.

| Replay of 600 clusters and a log of 600 MB, once each on a loaded machine | Read, GB | Allocated, GB | CPU, s |
|---|---|---|---|
| Before | 14.3 | 37.8 | 96 |
| **Failed:** a replay is 1,024 unread entries. This log has few, large ones. | 12.2 | 32.9 | 89 |
| A replay is 16 MiB of unread entries, by the size of the last that were read | 4.9 | 17.1 | 78 |

The final version takes the mean size since the dispatcher was last at the end of its log, because that of one read varies too much.

**Test.** `TestReplayDetachesOnlyAClusterThatHoldsUpTheOthers`.

**Cost.** During a replay, a stuck cluster with little input can hold up the others of its log for 1 s, instead of 0.2 s.
