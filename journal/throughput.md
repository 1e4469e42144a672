# A cell on separate machines: top throughput and latency

The targets were 2M checked actions a second, and a p99 of 50 ms at 30,000 a second, on three 8-core machines.
[Performance](../docs/performance.md) has the final figures. This entry has the limits, and each step.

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

Not built, in the order of their likely gain: evaluation without a barrier between cuts (up to the 15 to 30% of idle time);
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
  tears the overwrites ([review](design-review-cell.md#padded-log-segments)).
- **A shorter batch interval** costs 7 more log bytes an action and about 0.2 core. It stays a flag.

The node's CPU at this load is 1.4 to 1.6 cores here, against 1.0 on one machine. System calls and futexes are 24% of the
profile. `GOMAXPROCS=2` brought it to 1.15 cores, but the p99 to 161 ms.

## What the final runs showed

They ran on new VMs, up to 16 cells side by side, and the ten-cell runs on a build from before the phase and the padding.

- **A tail in the first 20 s.** Most reference runs had a p99 of 100 to 300 ms, which the earlier VMs had not shown. The guess
  was the heap: after the initial state its headroom shrinks, and a goal below the heap's size makes every allocation
  wait for marking. Three other cells then ran each variant for 20 s. The p99 was 50, 101 and 60 ms as built; 51, 79 and 57 when the
  goal falls only right after a collection; and 52, 80 and 56 with `GOGC=50`. None had the tail, and `baseline` has it too, so
  the guess is not confirmed and **the cause is unknown**. `GOGC=50` did lower the peak memory from 1,400 to 950 MiB.
- **A checkpoint of one very large cluster can stall a node** for over a second. Not fixed. The likely cause is that a
  cluster's ledger is encoded into one growing buffer, here 150 MB, and new memory is slow on these VMs. Streaming it in
  bounded records would avoid that.
- **Compression is not needed at 1M/s.** One run without it checked 1.08M a second.
- **Lost runs.** The script restarted the cells on a fixed schedule that was too short for the first round. That cut off
  one reference run, three sustained runs (1M/s; 900,000/s, which had checked 846,000 a second; JSON, 679,000), the first
  hot-cluster runs, and the verification of one `baseline` run.
- **A bug in `bench`.** It queried a restarted node as soon as that reported the newest versions, and got 503 in two of the
  three kill runs. It now waits until the node is ready. Those runs were not repeated.
