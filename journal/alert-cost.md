# What an alert costs every node

## Problem

On a busy host the bad release had a p99 of 15 s. The storm needed 5.2 cores on a follower, of which the publisher took 1.4 and the incidents 0.6, and the node got 2.6
([the table](where-the-time-goes.md)). Even on a quiet host publication had a p99 of 209 ms, and every cluster's alerts wait in that queue.

`go test ./test/storm -bench Publication -benchtime 1x` passes 6 s of that release through each stage: 115,711 alerts of 3,415 bytes, from 300 clusters. It reports the CPU time of the whole
process, so background compression, Pebble's compactions and garbage collection count. The earlier benchmark timed only the calling goroutine, and so missed two thirds of the store's cost.

## Roofline

| Work that no design avoids | µs for an alert |
|---|---|
| Reading the result's 1,080 bytes, about 300 fields at 10 ns | 3 |
| Writing the line of 3,415 bytes at 1 GB/s | 3.4 |
| Compressing it once with the fastest codec, as measured below | 3 |
| Writing 700 bytes to a file twice, and about 170 index terms at 5 ns | 2 |
| The incidents: a few lookups, and one copy of the text | 5 |
| **Sum** | **16**, or 0.3 cores at 19,000 alerts/s |

## Compression

Zstandard was 40% of the store: each line was compressed with its block, and again with the cluster's copies. A block has 14 clusters on average. On 20,000 lines of the release, one run:

| Codec | Block: bytes, µs for an alert | Each cluster's part of a block: bytes, µs |
|---|---|---|
| Zstandard, fastest level | 370, 8.9 | 458, 10.8 |
| The same without entropy coding and checksum | 479, 7.0 | 597, 7.5 |
| **S2** | 573, 3.1 | **673, 3.1** |
| S2, better level | 545, 5.6 | 646, 7.5 |
| S2 with a dictionary of 6 KB | 565, 3.8 | 594, 4.3 |
| The binary form of a result | 947, 12 | 961, 8.8 |

**Chosen:** each run of one cluster's lines is one S2 block, and the feed and the copies store the same bytes: 3.1 µs instead of 19.7, for 1,346 bytes instead of 828. That form is only for a block that
fills within 64 ms. Outside a storm a run would be a single line, and the CPU time does not matter.

| Not built | Why |
|---|---|
| The feed refers to the copies, so that each line is stored once | It saves one flush, about 2 µs. A cluster's keys would then expire by two limits, and a read of the feed would depend on hundreds of fetched spans. |
| Copies are made only when the feed's block expires | Each expiry would read 25 MB in the serial stage, possibly of blocks that the node has yet to fetch. |
| No index of tenants in a storm | A query by tenant would decompress every block, and it is what follows a storm. |

**Wrong guess:** I expected S2 to save 27 µs. It saved 15, because Pebble then took 16 µs instead of 8 to flush and compact the larger values. Seconds of CPU time for those two, from six simultaneous runs:

| Pebble's options, each row with those above it | Flush | Compaction | Disk, MiB |
|---|---|---|---|
| Defaults | 0.57 | 0.88 | 153 |
| No Snappy | 0.32 | 0.58 | 186 |
| Blocks of 32 KiB | 0.24 | 0.39 | 183 |
| Tables end at the bounds of the feed's key spaces, so that they can move down unchanged. Only 16 MB did. Not kept. | 0.31 | 0.29 | 183 |
| Six sublevels in level 0 instead of two | 0.38 | 0.13 | 183 |

The store keeps Snappy in the two lowest levels, so that data at rest takes no more space, and has blocks of 16 KiB.

## The other changes

The machine was shared and its speed varied by half, so these are the changed function's time in a profile, or counts.

| Change | Before | After |
|---|---|---|
| A storm's block has 8 index entries instead of 64 | 80 keys a block, 3.5 µs an alert in the serial stage | 24 keys |
| The indexer first tries the term that last followed the previous one | 3.8 µs | 2.4 to 3.7 µs: little gain |
| Decoded strings share chunks of 1 KiB | 58 allocations an alert | 19 |
| A result's strings are numbered in a fixed table instead of a map | About 7 µs on the proposer | 4.4 µs |
| A member that recurs keeps its encoded evidence, and is described when it is read | 5.4 µs and 36 allocations | 2.1 µs |
| The last list of tenants is remembered from one result to the next, and a group gets only a member's new tenants | 2.8 and 1.1 µs | Not measured apart |

Three changes remove waits instead of work. On a busy host, a thread that is woken can wait a time slice of 3 ms for its core.

- The publisher started four decoders for each run of entries, and waited for the slowest. Now a run that has to queue is decoded, and its lines are encoded, by one goroutine meanwhile. An idle publisher does that itself, and so it does with a block whose compression has not begun.
- A follower of the feed took the store's read lock three times for each scan. Go's `RWMutex` makes the next writer wait for each reader that the previous one has blocked. Followers now load an immutable view.
- Every result with alerts woke the notifier, which takes the tracker's mutex. That now happens only if a webhook gets each alert.

## Result

The benchmark above, in µs of CPU time for an alert. Both builds ran at the same time, three times, on a 32-core AMD EPYC VM that other jobs kept busy. Each row includes decoding.

| Stage | 57484ef7 | After |
|---|---|---|
| Decoding | 9.0, 8.0, 8.0 | 7.0, 6.7, 7.5 |
| Verdict store | 85, 81, 81 | 45, 46, 45 |
| Incidents | 34, 37, 35 | 28, 26, 23 |
| **All, with one decoding** | **109** | **64** |
| The store on disk, MiB | 102 | 151 |

That is still four times the roofline, and no part stands out. In one profile of the store, decoding took 7.0 µs, the line and its terms 7.6, indexing 3.8, S2 3.0, Pebble 4.9, the version maps 2.2 and the collector 2.6.
In a backlog, about 6 µs of that is serial. The incidents' 18 µs are all serial: 5 to build an alert's breaches, 4 to update members, 2.5 to find the covering incident and 2 to merge tenants.
An alert still allocates 22 KB, as `api.Alert`, line and breach. Less than that needs the store and the incidents to read the binary form directly, which would be a second copy of every field's logic.

These changes were not timed by themselves in a whole cell on an otherwise idle machine. Pages were timed only on one that left the leader under 2 cores, so that alerts were 13 s late:
a webhook got 190 openings, a median of 0.16 s and at most 2.3 s after their incidents opened. A page waits in the publisher's queues twice, for its alert and for its claim.
