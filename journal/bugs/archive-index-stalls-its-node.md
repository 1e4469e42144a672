# The archive's index stalled its node, and fell behind unnoticed

**Found by** the benchmark of [the index](../archive-index.md): two of three runs on a busy machine had a stall, of 232 and 493 ms.

**Cause.** A trace of the collector has phases of that length, since marking took up to 570 ms. The recorder kept each of 1.5M holders in a Go map, with five pointers and a list of charges. So every collection of the writer's node marked them, on every idle core.
One goroutine also replayed, sorted and encoded everything, and nothing compared the index with the archive.

Three nodes at the reference load with a period of 10 s, one run each, on a machine with a load average of 100 to 200:

| The writer's node | Before | After | The other follower |
|---|---|---|---|
| Marking, in the last collections of the sample | 120 to 570 ms | 44 to 274 ms | 16 to 121 ms |
| Its CPU time | 0.6 to 2.6 s | 0.2 to 0.6 s | 0.1 to 0.3 s |
| Cores of the replay | 0.6 | 1.5 | |
| Peak memory | 1.9 GiB | 2.5 GiB | 0.8 GiB |

Latency on that machine proves nothing. The longest stall of the first run, 0.9 s, hit an unrelated cell on the same disk in the same second.

At twice the reference load, marking on the writer's node fell from 342 to 426 ms to 64 to 115 ms. With periods of 10 and 30 s the new build finished its first period within runs of 40 and 110 s, and the old one did not.
**Neither kept up**, on that machine and with periods that short. The new build's longer run also had a stall of 7.6 s, in a run whose generator was itself 4 s late, and that was not traced. The default period on a quiet machine is not measured.

**Fix.**

- The holders are encoded in an `offheap.Heap`. Comparing two encodings also replaces a map for each comparison.
- Up to half of the cores replay, and each encodes the file that it fills, outside the sink's mutex. Rows are grouped by tenant instead of sorted, which had been a third of the encoding.
- The leader reads the last index every 30 s, and opens `archive-behind` as a warning. It asks the store and not the writer, which may be failing or absent. A separate incident keeps a late index from hiding late logs.

**Cost.** The peak memory above: each worker holds about 100 MiB, and the faster allocation gets more headroom. The number of workers therefore also follows the free memory.

**Tests.** `intervals`: `TestHoldersTakeNoGoHeap`. `archiveindex`: `TestRowsAreAddedWhileAFileIsWritten`. `archiver`: `TestIndexLagOpensAndResolvesAtDifferentThresholds`. `incident`: `TestLagOfTheIndexAndOfTheLogsAreSeparateIncidents`.
