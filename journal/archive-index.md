# An index of the archive, and reports

## Problem

[`usage`](history.md) replayed the time that it was asked about, at under a million actions a second. A month of the reference fleet has 78 billion actions, and the target is 10 s.
An auditor's report has the same target, and users want the intervals in their own engine.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The live ledger emits intervals | No second evaluation, but work on the path of every alert, and a new part in checkpoints and moves |
| The leader replays the archive | One writer for free, but on the node whose latency counts most |
| A separate indexing process | No cost on the nodes, but a user who forgets it has no index |
| **One follower replays the archive** | Chosen. It keeps no state: the last index in the store says where to continue. |
| Deterministic files, so that two writers store the same names | It needs a file for each cluster and period, or all rows of a period in memory. Instead the writer deletes an unfinished attempt, checks its turn before each upload, and lists the directory before it commits. |
| Only intervals, without totals | A month is about 150 billion rows. Totals for each period and each day leave intervals only for the two cut periods. |

`Recorder` turns a replay into rows and into each cluster's gaps, contacts and rule settings. `Summary` takes those from a replay or from files, and builds both answers, so a node, a replay of the archive and the index share one logic.
A damaged day falls back to its periods, and a damaged period to a replay. A test splits logs at random times, and requires the joined parts to equal one replay. Another compares DuckDB's reading of the files with the simulator's ground truth, through the loss of the writer.

## What went wrong first

- A report's violation was an alert. One bind broke a rule for its own tenant and another for a neighbor, and the neighbor's report listed both. A violation is now one rule of one action, with that rule's tenants.
- The names of own rules, and the reasons and patterns of exceptions, are free text that can name a tenant. A tenant's report has none of them.
- The newest parquet-go would have upgraded the compression library of the main path, so the one before it is used.

## Density and cost

Except where noted, the runs were on a shared 32-core machine with a load average of 60 to 120, so times are high and latencies are weak evidence.

One node at the reference load wrote 6.4 million rows of 2.2 million holders for a period of 45 s: 104 MB, and 168,000 totals in 1.5 MB. A profile of 60 s had 50 s of the replay in it, 19 s of them for sorting and encoding rows.
The 1.5 million live holders cost the same in every period, so the default period is 5 minutes. **Extrapolated** to that: 18 million rows and 290 MB a period, 80 GB a day, and half of a core. No run used that period.

Three nodes with `--memory-limit 3Gi`, which divides the clusters into several replays, and a period of 5 s, so that the writer never rests:

| Index | Runs | Commit to alert, p99 | Maximum | The writer's cores | Its peak memory |
|---|---|---|---|---|---|
| Off | 50 s, 30 s | 21.5, 24.8 ms | 43, 46 ms | 0.8 | 0.9 to 1.1 GiB |
| On | 50 s, 30 s, 30 s | **351**, 21.5, 26.1 ms | **493**, 42, **232** ms | 1.5 | 1.4 to 1.5 GiB |

The runs alternated. Two of the three with the index had one stall, whose cause was not found then. The archive was a directory on the nodes' disk, and the first of them started together with the month's benchmark below.

On a quiet 32-core machine, with 8 cores for each node, a period of 2 s and three alternating runs of 20 s, there was no such stall. The p99 was 13.9, 14.8 and 14.8 ms without the index, and 15.3, 15.0 and 14.5 ms with it.
The maximum was 19 to 36 ms, and 31 to 45 ms. The effect on throughput at a backlog was not measured.

## A month

`go test ./internal/cell/archiveindex -run '^$' -bench Month -benchtime 1x` generates 1.9 GB at that density: every file that its queries read, and not the 2.4 TB of intervals that they skip. It has the benchmark's rate of violations, 20 million in the month.
The store is a directory in the page cache, and `GOMAXPROCS` is 8. Two runs:

| Query | First | Second |
|---|---|---|
| `usage` of 30 whole days in UTC | 0.15 s | 0.07 s |
| `usage` with the worst ends: 574 further periods, and two cut ones | 3.9 s | 1.8 s |
| `report` of 30 whole days | 64 s | 26 s |
| `report --tenant` with the worst ends | 21 s | 11 s |

Between the runs, violations after the last listed time became only counted, in place of being sorted and dropped. The machine was also less busy, as the unchanged `usage` shows, so that change has no gain shown by itself.

## What stands in the way

- **`report` misses 10 s** with that many violations, because it decodes all of them to count them. Counts in the index of each day would avoid that.
- A query up to the present replays the last 5 to 10 minutes, which at the reference load is 9 to 18 million actions and over 10 s. The nodes could answer that part.
- The worst ends read about 1.5 GB, which over a network takes longer than here. Totals for each hour would cut that to a third.
- One cluster is replayed on one core. The writer also had one goroutine for all of them, until [its stalls were traced](bugs/archive-index-stalls-its-node.md).
