# A cell on separate machines: top throughput and latency

The targets were 2M checked actions a second, and a p99 of 50 ms at 30,000 a second, on three 8-core machines.
[The record of earlier builds](studies/earlier-figures.md) has the final figures. This entry has the limits, and each step.

The machines were Firecracker VMs with 8 vCPUs of an AMD EPYC, on hosts shared with other work (0 to 20% steal time),
connected by a user-space tunnel. Three such cells ran side by side. **Every figure below is one run unless it says
otherwise**, and the same binary varied by about 10%, so a smaller difference means nothing.

Rows marked "replay" sent one recorded load of 21M actions again and again, which takes 35 s instead of 2 minutes. They
waited until every action was checked but did not compare verdicts. All other rows are `bench` runs, which do.

## Rooflines

| Resource | Measured | Use for each action | Limit, actions/s |
|---|---|---|---|
| The generator's network | 242 MiB/s in all, 117 MiB/s to one node; drops packets in bursts | 164 bytes; 51 with zstd; about 296 as JSON | 1.5M; 5.0M; 0.86M |
| A node's network, inbound | Assumed equal | 17 bytes of requests, 31 of forwarded and replicated blocks | 5M |
| Disk | 99 to 132 MB/s in synced writes of 256 KiB; 665 to 955 MB/s in one large write | 35 bytes | 2.8M or more |
| Sync | 1.4 to 1.9 ms; one for each group commit | | Not a limit |
| Commit of cuts and results | 20 to 60 a second | | Not a limit |
| **CPU** | 8 cores, less 0.6 for the tunnel | 4.6 µs | **1.6M** |
| **Ledger of one cluster** | One goroutine, or a serial router and a barrier | 1.5 to 1.7 µs of elapsed time | **0.65M** in one cluster; 3M for the reference fleet, whose largest has 21% |
| First touch of memory | 4 to 5 s a GiB if the host must supply it, otherwise 0.7 to 0.9 s | | See the heap, below |

CPU of one node at 0.96M actions/s, from a 4 s profile:

| Stage | Share | µs for each action of the cell |
|---|---|---|
| HTTP, decompression, parsing (a third of the actions) | 12% | 0.53 |
| Block encoding (a third) | 12% | 0.56 |
| Raft, event loop, log writes, publication | 5% | 0.25 |
| Block decoding | 11% | 0.51 |
| Digests | 7% | 0.32 |
| Version chain | 3% | 0.13 |
| Ledger: router; tenant ledgers; counter owners | 18%; 8%; 11% | 0.81; 0.36; 0.53 |
| Garbage collector's workers | 6% | 0.27 |
| Scheduler, peer sockets, the rest | 7% | 0.33 |

The first guess was 2M/s, from microbenchmarks that add up to 2.1 µs. In a busy node the stages cost up to 2.8 times
their microbenchmark. The likely cause is that each reads what another core wrote. The profile is flat: no function has more than 5%.
2M/s needs 3.7 µs and no idle time. The cell reaches 60 to 70% of the CPU roofline, with 15 to 30% of the cores idle,
mostly while a cut waits for its largest cluster.

## Congestion collapse

The first run checked 324,000 a second at 10 µs an action, with 3.3 of 8 cores busy. Logging each cut's input and output
showed cuts that took in 67,000 actions and evaluated 1. The cause is reordering:

1. One request is delayed: by a 429, by a queue on one node, or by a TCP timeout after a burst.
2. Later requests of its cluster are accepted and wait behind the gap. After 262,144 more actions they are spilled.
3. The gap fills. One cluster now has 200,000 actions to evaluate on one goroutine, and every other cluster waits.
4. Admission closes for that time, which delays more requests.

| Change | Before | After | Notes |
|---|---|---|---|
| [Queue before refusing](overload.md) | 324,000 | 510,000 | |
| Compress requests | 510,000 | 555,000 | On different machines. It removes the generator's network as a limit. |
| Spill later, and let the heap grow | 555,000 | 602,000 | On different machines; not measured apart. Writing spills was 11% of the CPU, collection 19%. |
| **A window that slides from the oldest unacknowledged batch**, and half its size | 619,000 | 917,000 | Replay, on different machines. No spills, refusals or leader changes remained. |
| A node that lags behind the cell refuses at once; 49,152 pending actions instead of 131,072 | 619,000 | 569,000 | Replay without the sliding window: no gain by itself |
| The same with 24,576 pending, and cuts half as large | 569,000 | 947,000 | Replay, on different machines. The limit is now 32,768. |
| Compute digests right after decoding | 9.3% of the CPU | 6.6% | No visible change in throughput |
| Heap headroom of about 550 MiB instead of 2 GiB | 900,000 | 990,000 | Replay |
| Codecs on 3 goroutines, and no more evaluation goroutines than can shorten the cut | 959,000; 1,075,000 | 1,028,000; 1,063,000 | Replay on two cells. Within the noise; kept because the rate varied less from second to second. |
| A congestion window in the client, 8-core nodes | 920,000 | 981,000 | Refusals rose from 800 to 6,500 in this run |
| The same on 2-core nodes, mean of ten cells | 191,000 | 229,000 | |

A 429 also no longer closes its connection, which had exhausted the generator's ports. That was not measured apart.

The sliding window is in `client.Sender`, and the congestion window in every `SendBatch`, so `plimsoll send` and the agent
have both. The congestion window is the largest amount that the cell acknowledged in any 300 ms of the last 5 s. A
window that halves on delay was not built, because every election would shrink it.

## What did not help

| Attempt | Result |
|---|---|
| A larger heap: `GOGC=300`; 2 GiB of headroom; a fixed 3 GiB | 466,000 against 510,000; 900,000 against 990,000; 942,000 against 879,000. Collection fell to 4% of the CPU, but new memory costs these VMs up to 5 s a GiB. The headroom now follows the allocation rate, up to 112 MiB a core. |
| Transparent huge pages set to `always` | 1,004,000 against 917,000 in one replay, but with longer stalls. It is the operator's setting, and the final figures do not use it. |
| Idle-priority busy loops, on the guess that waking a halted vCPU is slow | 550,000 against 947,000: the vCPUs compete on the host |
| `GOMAXPROCS=14` | 898,000 against 900,000 |
| 8 cuts ahead of the evaluation instead of 3 | 959,000 to 1,074,000, like the default |
| One hot cluster: ledger stages overlapped, with 4, 2 or 1 shards; no parallelism at all | 581,000, 559,000, 492,000; 530,000. Without the overlap: 549,000 to 688,000. See [ledger sharding](ledger-sharding.md). |

Not built at that point, in the order of their likely gain: evaluation without a barrier between cuts (up to the 15 to 30% of idle time);
sources that send blocks, so that a node need not parse and encode (up to 20% of the CPU); decoding straight into the ledger's
messages, without an `Action`. Together they would reach about 2M/s by this estimate.

Policy churn is bound by the router alone: 62% of the profile, with puts of policies and of namespaces at 23% each. Copying
their bodies is 13%, and the rest is spread over the exposure index.

## Latency at the reference load

On one machine the p99 was 45 to 49 ms. On separate machines the first two runs gave 71 and 83 ms, with a p50 of 48 and 51.

Under this load a round trip takes 3 to 4 ms, and a sync about 3 ms, with the log's writer 84% busy, so an entry also waits
for half of the sync before it. An alert passes three Raft commits: its block, the cut and the result.

| Part | Mean | Worst |
|---|---|---|
| The source's batch | 5 ms | 10 ms |
| The node's batch, and the cut delay | 12 ms | 22 ms |
| Three commits: a round trip and 1.5 syncs each | 24 ms | |
| Request, forwarding, three commit notices and the feed: about 2.5 round trips | 9 ms | |

That is 50 ms on average, as measured. Runs of 20 s on three cells, as p50 / p99 in ms:

| Change | Cell 1 | Cell 2 | Cell 3 |
|---|---|---|---|
| None (130 s runs) | 51 / 83 | 48 / 71 | |
| Batch in phase with the cell's median clock | 52 / 79 | 43 / 59 | 53 / 83 |
| And pad the log with zeros | 43 / 69 | 41 / 56 | 36 / 54 |
| And `--batch-interval 10ms` | 32 / 60 | | |
| `--batch-interval 10ms` without the padding | | 39 / 61 | 46 / 66 |

- **Phase.** [Batching in phase](cut-pipeline.md) assumed synchronized wall clocks, and those of one cell differed by up to
  77 ms. The nodes already exchanged their clocks, so they now use the median. It helped one cell of two.
- **Padding.** A synced append of 4 KiB took 1.0 to 2.6 ms, and a synced overwrite 0.24 to 0.45 ms, because only the append
  commits ext4's journal. Small frames now overwrite zeros that an earlier frame wrote. The first version padded segments of
  any size, and three tests failed because their random bit flips hit the padding. Those flips now skip it, and the simulation
  tears the overwrites ([review](studies/design-review-cell.md#padded-log-segments)).
- **A shorter batch interval** costs 7 more log bytes an action and about 0.2 core. It stays a flag.

The node's CPU at this load is 1.4 to 1.6 cores here, against 1.0 on one machine. System calls and futexes are 24% of the
profile. `GOMAXPROCS=2` brought it to 1.15 cores, but the p99 to 161 ms.

## What the runs of 245b87d showed

They ran on new VMs, up to 16 cells side by side, and the ten-cell runs on a build from before the phase and the padding.

- **A tail in the first 20 s.** Most reference runs had a p99 of 100 to 300 ms, which the earlier VMs had not shown. The guess
  was the heap: after the initial state its headroom shrinks, and a goal below the heap's size makes every allocation
  wait for marking. Three other cells then ran each variant for 20 s. The p99 was 50, 101 and 60 ms as built; 51, 79 and 57 when the
  goal falls only right after a collection; and 52, 80 and 56 with `GOGC=50`. None had the tail, and `baseline` has it too, so
  the guess is not confirmed and **the cause is unknown**. `GOGC=50` did lower the peak memory from 1,400 to 950 MiB.
- **A checkpoint of one very large cluster can stall a node** for over a second. The likely cause was that a
  cluster's ledger was encoded into one growing buffer, here 150 MB, and new memory is slow on these VMs. Checkpoints have since
  read the ledger's pages in place, and stream bounded records. For the 1.48M objects of `hot-cluster`, `BenchmarkCheckpoint` at 57484ef7 stops
  the cluster for 1.5 ms, and writes 210 MB beside the evaluation with 13 MB of allocations. Three nodes with that cluster at 30,000 actions/s and a checkpoint every 5 s
  had no alert later than 108 ms, in one run of 15 s on a busy machine.
- **Compression is not needed at 1M/s.** One run without it checked 1.08M a second.
- **Lost runs.** The script restarted the cells on a fixed schedule that was too short for the first round. That cut off
  one reference run, three sustained runs (1M/s; 900,000/s, which had checked 846,000 a second; JSON, 679,000), the first
  hot-cluster runs, and the verification of one `baseline` run.
- **A bug in `bench`.** It queried a restarted node as soon as that reported the newest versions, and got 503 in two of the
  three kill runs. It now waits until the node is ready. Those runs were not repeated.

### Reference load: 30,000 actions/s

`--duration 120s --bugs all=0.0001`, which starts right after 1.6M actions of initial state and includes checkpoints:

| | Target | 8 cores | With TLS and tokens | 2 cores |
|---|---|---|---|---|
| Commit to alert, p50, ms | | 44, 43 | 47, 42, 43 | 107, 93, 93 |
| p99 | 50: **missed** | 186, 180 | 307, 102, 272 | 809, 636, 564 |
| p99.9 | 150: **missed** | 358, 423 | 524, 246, 521 | 1,044, 780, 836 |
| Maximum | 3,000 | 404, 477 | 591, 337, 585 | 1,187, 857, 1,052; 1,837 with TLS |
| Cores of a node | 1: **missed** | 1.5 to 1.7 | 1.6 to 1.8 | 0.7 to 0.9 |
| Peak memory, MiB | 1,536 | 1,400 | 1,437 | 1,345 |
| Log bytes an action | 60: **missed** | 62 | 63 | 61 |
| Verdict store bytes an action, alerts included | 2 | about 1 | about 1 | about 1 |

The tail is mostly from the first 20 s. In two of these runs, every later 10 s interval had a p99 of 51 to 86 ms.
`serve --batch-interval 10ms` lowers the p50 by about 7 ms, for 0.2 core and 7 log bytes an action.

### Throughput

"Sustained" is `--rate N --duration 60s --pregenerate 60s --batch-interval 50ms`. Every row has `--compress` unless it says otherwise.

| Load | Target | Result |
|---|---|---|
| Sustained, binary | 2M/s with a p99 under 1 s: **missed** | 800,000/s: p99 0.50, 0.60 s. 900,000/s: 1.09 s. 1M/s: 1.64 s. |
| Sustained, `--encoding json` | 700,000/s, the same: **met in one run** | 700,000/s: p99 0.93, 1.30 s |
| `--backlog 36000000` | 30 s: **met in one run** | 35.3, 34.8, 30.0 s, which is 1.02M to 1.20M/s |
| `--backlog 20000000`, not compressed | | 1.08M/s |
| `--preset hot-cluster --backlog 5000000` | 1M/s: **missed** | 520,000, 335,000, 498,000/s, on three cells |
| `--preset policy-churn --backlog 3000000` | 200,000/s: **missed** | 171,000, 169,000, 168,000/s |
| Control leader killed at 500,000/s, `--duration 30s --failover` | No alert later than 3 s | 0.70, 1.14, 0.49 s |

At top throughput a node uses 4 to 5 µs of CPU and 34 log bytes an action, and 2.1 GiB.

One more sustained run each at 900,000/s and in JSON ended 3.8 and 1.9 s behind, and was stopped before it was verified. In
the last two kill runs the feed matched the ground truth, but the restarted node was still catching up, so its verdicts were not compared.

### Against the tag `baseline`

Alternately, on the same machines. `bench` is the current one in both columns, so only the last row shows the client's gain.

| | `baseline` | Now |
|---|---|---|
| `--backlog 12000000 --compress`, actions/s | 556,000, 553,000, 541,000 | 979,000, 1,147,000, 1,027,000 |
| CPU of a node, µs an action | 6.9 to 8.2 | 4.4 to 5.4 |
| Reference load for 70 s, p50, ms | 39, 40, 49 | 38, 41, 40 |
| p99 | 58 (not fully verified), 124, 122 | 239, 72, 66 |
| Peak memory, MiB; log bytes an action | 1,647; 76 | 1,409; 62 |
| `plimsoll send` of 9.6M actions, validation of the file included, verdicts not compared | 37, 41 s | 24, 22 s; 20, 16 s with `--compress` |

### Sharding

`--preset hot-cluster`, against `serve --shards N --shards-per-cluster N --ledger-shards N`:

| N | Backlog, actions/s on three cells | p50 at 30,000/s, ms | p99, ms | Log bytes an action at 30,000/s |
|---|---|---|---|---|
| 1 | 530,000, 301,000, 575,000 | 34, 37, 40 | 49, 55, 424 | 44 |
| 4 | 540,000, 432,000, 526,000 | 36, 34, 46 | 1,090, 548, 84 | 48 to 51 |
| 16 | 510,000, 324,000, 493,000 | 37, 29, 37 | 149, 46, 932 | 60 |

The two high p99s that were examined coincide with a checkpoint of this 14,000-node cluster.

### A cell on one machine

`go run ./bench --secure --cpu-sets 0-7,8-15,16-23 --duration 65s --binary BINARY`: the reference load with TLS and tokens, one checkpoint included, in three
alternating runs on an otherwise idle AMD EPYC machine with 32 vCPUs.

| | `baseline` | Now |
|---|---|---|
| Commit to alert, p50, ms | 25.5, 24.8, 25.1 | 24.6, 24.7, 24.5 |
| p99 | 36.7, 33.6, 34.1 | 39.6, 39.0, 38.1 |
| Maximum | 57, 38, 37 | 59, 42, 61 |
| Cores of a node | 1.31 to 1.43 | 0.97 to 1.08 |
| Peak memory, MiB; log bytes an action | 1,492; 74 | 1,432; 59.5 |

### Ten cells

30 nodes with 2 vCPUs each and one cell map; 600 clusters and 35,000 tenants. Each cell had its own generator:
`--backlog 4000000 --compress --cluster-prefix PREFIX --start-at TIME`. One run of each:

| | Checked actions/s |
|---|---|
| One cell at a time | 229,000 on average (200,000 to 285,000) |
| All at once: the sum of the cells' rates | 2,214,000, or 9.7 times one cell; the target is 9 |
| All at once: until the slowest cell has finished | 2,000,000, or 8.7 times |

With every cell at the reference load, all three nodes of one were killed after 30 s. The other nine gave every verdict. Their
p99, by 10 s interval, was 0.21 to 1.35 s before and 0.15 to 1.45 s afterwards.

## The second round

Single runs on one cell of three 8-core VMs. The same binary later gave 1.55M and 1.12M actions/s on the same machines, so only
large steps mean anything. [Ledger speed](ledger-speed.md) and [ingest speed](ingest-speed.md) have the gain of each change in those parts.

| Build | Backlog, actions/s | CPU, µs an action |
|---|---|---|
| Before the speed work | 1.00M | 4.6 to 5.4 |
| Streamed checkpoints (but hardly a checkpoint fell into this shorter run) | 1.28M | 3.9 to 4.5 |
| And no barrier between cuts | 1.33M | 4.1 to 4.4 |
| And the new block format, digest and parsers | 1.55M; 1.12M | 3.4 to 3.9; 3.8 to 4.4 |
| The same with transparent huge pages set to `always` | 1.51M | 3.0 to 3.7 |
| f716e8f, with the faster ledger, on three other cells | 1.47M to 1.61M | 3.2 to 3.9 |

### No barrier between cuts

At top load, evaluation tasks of over 20 ms filled three quarters of the time, while the nodes used 5 of 8 cores. Each cluster
now has its own queue of cuts, and a cut's result is assembled when its last cluster has passed it. Only a new cluster, a
configuration, a move or a rotation of the history waits for all of them. Cuts run 6 ahead instead of 3.

We expected 15 to 30%. It gained 4% in one pair of runs, which is within the noise, and the idle time of the two busiest nodes went from
14 and 20% to 13%. It was kept because the barrier's share grows as every other stage gets cheaper. Pipelining a cluster's chain with its ledger was not
built: the chain is 7% of a hot cluster's evaluation.

### The tail at the reference load

A trace of slow tasks found one tail of 378 ms. A checkpoint's buffers started a collection, during which one evaluation took
357 ms. With streamed ledgers no run has shown that again, nor the tail of the first 20 s, whose cause remains unconfirmed.

| `--batch-interval` | p50 / p99 / maximum, ms | Log bytes an action | Notes |
|---|---|---|---|
| 20 ms | 33 / 49 / 378 | 62.6 | Before the streaming |
| 10 ms | 28 / 41 / 54 | 69.9 | |
| 15 ms | 33 / 62 / 87 | 58.6 | New block format; one node had 9% steal time |
| **12 ms** | 28 to 39 / 43 to 59 / 79 to 130 | 58.4 to 59.1 | And shared prefixes of cluster names in results; six other cells, with TLS |

12 ms is about the shortest interval that keeps the log under 60 bytes.

### What is still missed

A node's CPU at 1.6M actions/s on f716e8f: router 14%, counter owners 11%, tenant ledgers 9%, chain and history 5%; block decoding 12%,
digests 3%; HTTP and parsing 11%, block encoding 7%; log writes 6%; the collector's workers 5%. No function but the system call has more than 5%.

| Target | Roofline | Why, and what would be next |
|---|---|---|
| 2M/s sustained | 7.4 cores at 3.5 µs are 2.1M/s, before steal time. A backlog reaches 70 to 76% of that. | 11 to 29% of the cores are idle, and the slowest node sets the rate. A sustained load also needs slack for checkpoints. Sources that send blocks would remove parsing and encoding. |
| 1M/s in one cluster | The ledger alone does 1.0M to 1.2M/s | Its router is serial and bound by memory latency. Overlapping it with the shards gained nothing twice. [A later attempt worked](ledger-sharding.md#the-third-attempt-worked). |
| 1 core at the reference load | The work for each action is 0.1 core at top-load prices | The rest is fixed cost: 1,300 requests a second, Raft rounds, cold caches and wake-ups. System calls and futexes are a quarter of the profile. With 2 vCPUs a node uses 0.9 core, at three times the latency. |

## The third round

d2011fc [runs the ledger's shards beside its router](ledger-sharding.md) and [retransmits lost packets early](catch-up-latency.md). Three cells ran
every row again. f716e8f had run on other machines, so only the hot cluster's gain is attributed to the code: it was also timed alternately on one machine.

| | f716e8f | d2011fc |
|---|---|---|
| p99 at the reference load, ms | 43, 46, 46, 51, 56, 59 | 49.8, 54, 55, 59, 67, 71 |
| p99 at 1.2M/s, s | 1.7, 4.7, 35 | 0.38, 0.39, 0.71 |
| Backlog of 36M, s | 22.4, 23.6, 24.4 | 20.3, 21.5, 21.5 |
| Hot cluster, thousands of actions/s | 715, 779, 865 | 862, 897, 1,049 |
| `plimsoll check`, millions of actions/s | 2.03, 2.32, 2.23 (`baseline`: 1.10, 1.00, 1.01) | 1.76, 1.90, 1.76 |

Two rows look like regressions, so we ran 10aa813, which has neither change, on the same machines.

- **`check` is not one.** Alternately, the old build gave 1.80, 1.70, 1.89 and 1.95M/s, and the new one 1.89, 1.79, 1.79 and 1.97. The machine was slower.
- **The p99 is undecided.** The old build gave 53, 49 and 46 ms, but with 9 to 12% of steal time on each cell's worst node, against 6 to 19%. Three new
  cells then alternated the builds, for 70 s each and without a pause:

| Order | Build | p99, ms | Maximum |
|---|---|---|---|
| 1 | Old | 47, 52, 42 | 78 |
| 2 | New | 146, 125, 156 | 377 |
| 3 | Old | 227, 209, 109 | 473 |
| 4 | New | 148, 159, 71 | 374 |

The p50 stayed between 29 and 38 ms. Every run but the first has a tail, on both builds. It resembles the earlier tail of the first 20 s, which we had thought
gone, but we did not keep the intervals. One untested guess is the disk work that follows the deletion of the previous run's data directory.
