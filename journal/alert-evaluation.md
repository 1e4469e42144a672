# What an alert costs in a step

## Problem

With busy loops on five of each node's eight cores, `bench --preset bad-release` had a p99 of 14 to 16.5 s in its largest cluster, and about 1 s in the healthy ones.
Steps took 1.4 to 1.8 cores on every node, and an alert an estimated 80 µs.

## Method

A program recorded the log entries of a preset, and replayed them through `cluster.Cluster` on one thread: for `bad-release`, 600,000 actions in entries of 1,000, which are 10 ms of the load.
The largest cluster has 150,655 of those actions and 51,251 alerts. The 299 others have 449,345 actions and 64,443 alerts, in steps of 4.5 actions on average.
The machine had 32 cores and a load average of 100 to 250, so all times are CPU times, and the builds ran at the same time. Two such runs of one build differ by up to 15%.
A change that can be switched between entries was measured within one process, where unchanged code differs by 1 to 2%.

## Roofline

With its two safe actions, an alert of the largest cluster took 67 µs of CPU time, 12.4 KB and 80 allocations. An action without an alert costs 3 to 5 µs, so the three need up to 15.
An alert has about 1.7 items of evidence of 408 bytes, up to five holders of 128 bytes and 100 bytes of text for each, and a header of about 350 bytes: about 3 KB, or 50 cache lines, which take an estimated 3 µs to write.
So the limit for complete alerts is near 20 µs there. No cycle counters were available.

## Parallel shards made a storm slower

A cluster that is behind gets larger entries, and runs its ledger's shards in parallel. But the router reads a claim's entries when that is released in use, so it first has the shards apply all queued messages.
In the release that is one action in eight. Each time, both stages started three goroutines for a few messages, and waited for them. So a cluster that had fallen behind became slower.

For 100,000 actions of the largest cluster in steps of 5,000, one run each:

| | CPU time of the process | Elapsed, with the initial state |
|---|---|---|
| One worker | 2.1 s | 3.7 s |
| Parallel shards | 5.8 s | 9.1 s |
| Parallel shards, but in turn for a segment of fewer than 256 messages, at another time | 1.4 s | 4.6 s |

With all later changes, parallel mode took 1.2 s and one worker 1.0 s. `TestOnlyLongSegmentsStartGoroutines` keeps the change.
**Wrong guess:** that this was the cause of the 14 s. With this change alone, a release of 7 s on the busy host still had a p99 of 10.5 s, against 8.5 to 11.2 before.

## Changes

Each row includes those above it. The times are the median and the range of five runs, in ms, with decoding and garbage collection. Differences below 10% are within the noise; the allocations are exact to 1%.

| Change | Largest cluster | KB and allocations for an alert | Other clusters | KB and allocations |
|---|---|---|---|---|
| Before | 3,459 (3,213 to 3,570) | 12.4; 80 | 7,335 (6,763 to 7,723) | 11.1; 97 |
| A counter keeps an immutable list of its tenants' names, which is the alert's list unless another subject adds a name | 3,374 (2,667 to 3,460) | 12.6; 81 | 6,998 (6,785 to 7,769) | 10.9; 96 |
| Summaries are reused, evidence and alerts are allocated once, and a step takes over the ledger's lists | 3,201 (2,613 to 3,295) | 10.5; 76 | 7,113 (6,250 to 7,432) | 9.0; 91 |
| A released claim's grants are a sorted list instead of two maps | 3,041 (2,783 to 3,074) | 9.7; 71 | 6,903 (6,400 to 7,423) | 8.3; 85 |
| The counters of a node share that list of names, amounts are formatted without `big.Int`, and evidence is detached in one pass | 2,555 (2,158 to 2,719) | 7.9; 54 | 6,524 (6,254 to 7,319) | 8.0; 70 |
| A step prefetches the cluster's fixed state, and scans only the rules that have had conditions | 2,686 (2,432 to 2,746) | 8.0; 54 | 6,002 (5,725 to 6,356) | 7.9; 70 |
| Each text takes one allocation, and views and short lists none | **2,389** (2,118 to 2,475) | 7.5; 47 | **6,189** (5,432 to 6,312) | 7.6; 61 |

So the largest cluster takes 31% less, and the others 16%. The gain depends on the load of the machine: two later pairs of runs of the largest cluster had 2,336 and 2,582 ms before, and 2,042 and 2,166 after, or 14% less. The last two rows also decode each cluster's block just before its step, as a node does, which favors them a little.

The first change gained nothing by itself, for two reasons. A node's three counters each rebuilt their list whenever a tenant came or went. And a network link has over 1,000 tenants,
so its holders' tenants were often beyond the end of the list, which was then copied and sorted for nothing.

A small cluster's step reads an estimated 100 cache lines of fixed state, one after another. Within one process, prefetching the structures and their lists saved 7.4 to 9.4% of those clusters' evaluation,
and 7.6 to 10.5% with the end of the history and the digest's buffer. It gained nothing in the largest cluster. **Failed:** also prefetching the named counters' 1.7 KB.
The prefetch first ran outside the recovery of panics, where a test with a damaged ledger crashed it.

The cost is memory: 16 bytes for each tenant of a counter that has had an alert, up to 1,000 tenants, for as long as its ranking is kept.

## Other rules

`BenchmarkRuleStorm` piles holders on one subject, ten for each tenant, and replaces the oldest. The table has the CPU time in µs for an alert and a removal, and for generating them, as the median of three runs.

| Rule | 30 holders | 300 | 3,000 |
|---|---|---|---|
| `node-overcommit` | 25 to 20 | 27 to 20 | 44 to 24 |
| `counter-overcommit` | 28 to 20 | 29 to 24 | 43 to 26 |
| `quota-exceeded` | 25 to 20 | 26 to 21 | 28 to 24 |
| `device-conflict` | 17 to 12 | 44 to 22 | 190 to 111 |
| `queue-exceeded`, with two resources | 94 to 62 | 117 to 66 | 129 to 80 |
| `address-conflict`; those of host ports and fabrics are alike | 41 to 25 | 51 to 18 | 62 to 28 |
| `volume-conflict` | 59 to 50 | 97 to 45 | 420 to 391 |
| Five rules on single pods and claims | 11 to 13, now 8 to 10 | 11 to 14, now 8 to 11 | 11 to 15, now 9 to 14 |

An alert on a named counter decoded its 128 newest holders whole. It now reads only their amounts, or only five holders for a hold, which has none. A small counter no longer builds maps of its tenants.
A device drops repeated tenants before they are sorted. Its cost still grows with its holds, and a volume's with its tenants, up to the 1,000 that an alert lists.

## The output is unchanged

The JSON of every result and its measured size were equal to those of the earlier code for ten replays: `bad-release` in small and in large parallel steps, `alert-storm`, and `gpu-cloud`, `tiny-gpu-cloud` and `policy-churn`
with every bug at 0.02, at feature version 4 and in part at 3 and 1. For four of them, every position and digest at version 3 equalled that of release 0.3.0. `plimsoll check` printed the same for the repository's 194 traces.

## What stands in the way

Both profiles are flat. In the largest cluster no part of an alert has over 6%: describing its holders 5%, its list of tenants 4%, conditions' hashes 2%. The small clusters' time is cache misses in hundreds of functions,
and halves when their steps are 20 times larger. On a one-node cell with this code, steps were 31% of the node's CPU time.

| Not built | Why |
|---|---|
| A follower describes no alert | It must be able to propose any result, and the leader is the busiest node. |
| A cache of described holders for a batch | At most 4% of the largest cluster, and nothing for the others |
| No wait for the shards at a release in use | Applying the charges is under a tenth of the largest cluster's time, so parallel shards could gain little. |
