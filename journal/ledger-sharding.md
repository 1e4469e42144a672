# What sharding a ledger buys

## Problem

Clusters are independent, so a fleet runs in parallel by cluster alone. One hot cluster needs parallelism inside its ledger; the target is 1M actions a second.

## Design

A serial router feeds tenant ledgers, which send charges to counter owners. The shards of a stage run in parallel, and the stages run one after another.
Because nothing runs beside a stage, its shards read earlier stages' records without locks, and a charge is a 40-byte reference instead of a copy.

The router was meant to be thin and isn't. `unbind` and `release` name only their object, a pod's tenant depends on namespaces and when they are forgotten,
and pods list claims across tenants. So the router holds the largest table, takes its cache misses, and is about 45% of the work. That caps the gain at about 2.2 times.

## Measurements

`BenchmarkHotCluster`: 1.48M live objects, batches of 10,000, on a 32-vCPU AMD EPYC virtual machine beside other benchmark processes. Compare rows only within a set.

| Set | Variant | Elapsed µs an action | CPU µs an action |
|---|---|---|---|
| 1 | 1 shard | 1.74, 1.70, 1.78 | 1.75, 1.71, 1.78 |
| 1 | 4 shards | 1.54, 1.65, 1.54 | 2.11, 2.26, 2.15 |
| 2 | 1 shard | 1.66, 1.59, 1.82 | 1.67, 1.60, 1.82 |
| 2 | 4 shards | 1.49, 1.69, 1.86 | 2.11, 2.36, 2.54 |
| 2 | Overlapping stages, 1 shard | 1.64, 1.72, 1.64 | 2.62, 2.91, 2.77 |
| 2 | Overlapping stages, 4 shards | 1.50, 1.45, 1.66 | 2.51, 2.42, 2.86 |
| 2 | Overlapping stages, 16 shards | 1.52, 1.29, 1.74 | 2.67, 2.19, 3.00 |

In a cell of 8-core machines with all load in one cluster (single runs): 530,000 actions a second on one goroutine, 550,000 to 690,000 with 4 shards,
and with overlapping stages 580,000 at 4 shards and 490,000 at 1.

**Sharding buys little: 0 to 30% more throughput for a hot cluster, for 20 to 50% more CPU.** The work is cache misses, and handing a record to another core is one more miss.
An unsharded ledger is already about ten times as fast as one etcd commits.

## Overlapping the stages failed

The guess was that with the router working on one segment of 1,024 actions while the shards worked on the two before it, elapsed time would fall to the router's 0.65 µs.
Instead the router's own cost rose to 1.1 µs. The likely causes, which weren't separated: it writes tenant rows and queues that other cores are reading, and each step waits for the slowest
goroutine to wake. It also needs a barrier before any page or row moves. It was removed.

A second attempt removed the suspected causes: the router no longer writes tenant rows, records never move, and names are looked up in parallel before the router starts.
It failed too, and is kept in `ledger-sharding.patch`. Four processes ran side by side on 8 vCPUs each, with 4 shards, on a host that was short of CPU in the first two runs:

| Variant | Elapsed µs an action | CPU µs an action |
|---|---|---|
| No overlap | 1.20, 1.17, 1.10 | 1.79, 1.78, 1.80 |
| Segments of 1,024 | 1.53, 1.36, 1.06 | 2.20, 2.24, 2.25 |
| Segments of 2,048 | 1.44, 1.44, 1.16 | 2.05, 2.09, 2.11 |
| The same with `PREFETCHW` | 1.73, 1.37, 1.15 | 2.17, 2.02, 2.09 |

The router alone took about 1 µs an action or more, where it takes about 0.3 µs after the lookups on one goroutine. The likely cause is that each line it writes was last used by another core.

Two smaller changes were kept. With 4 shards, alternating in one process on a loaded machine, padding between the shards' fields took 1.45 to 1.32 µs.
Prefetching the identifiers again in the router, and not reading deleted records again after the batch, together took 1.73 to 1.56 µs.

What could still reach the target is sharding the router's object index by identifier, with the counts of namespaces and the listings of claims as further messages. That wasn't built.

## Small batches

At first each shard had its own queues at every batch size. At 30,000 actions a second a cluster gets two or three actions in a cut, and walking 16 cold queues cost more than it was worth.
Now one worker serves all shards of a small batch. With cuts of 150 actions on the reference fleet:

| Variant | CPU µs an action |
|---|---|
| 1 shard | 3.10, 3.23, 2.86 |
| 4 shards, a worker each | 4.03, 3.99, 3.93 |
| 4 shards, one worker | 3.06, 3.36, 3.16 |

## Decision

A batch runs in parallel from 8,192 actions, formerly 2,048: that saves at most 22% of the elapsed time for 33 to 72% more CPU, which pays only for a cluster that is behind.
The default is 4 shards. They cost next to nothing at ordinary load, and shorten the largest cluster's batch, which is a cut's critical path at peak load.
`--ledger-shards 1` is the design that shards only by cluster. Use it where CPU is scarcer than time.
