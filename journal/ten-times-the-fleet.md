# Ten times the fleet on one cell

The goal was 600 clusters, 15M live objects and 300,000 actions/s on three 8-core nodes, with a p99 of 50 ms in 4 GiB. **Both are missed.**
The cell has a p99 of 2.3 to 2.4 s [over 20 minutes](#twenty-minutes) at that size, in 5.0 GiB at its peak. In a run of under a minute, 0.1.0 had a p99 of 28 to 51 s. [The record of earlier builds](studies/earlier-figures.md#ten-times-the-fleet) has the current figures.

## Method

Three nodes and three generators, each a VM with 8 vCPUs of a shared AMD EPYC host, with TLS and tokens. Traffic passes through tunnels that take about
one core of each node, and under this load a round trip took 8 to 18 ms. Steal time was 1 to 7%, once 11%. Each generator ran

```sh
bench --server A,B,C --scale 3.3333 --rate 100000 --duration 36s --bugs all=0.0001 --cluster-prefix PREFIX --start-at TIME
```

A range covers the generators of **one run**. There was no time to alternate the variants three times, so differences below a third mean little. Each generator that
gave a result had verified all its verdicts on all nodes. In runs 1, 2, 3, 6, 10 and 11 the script ended one or two generators before they had finished verifying.
Most runs had a CPU profile and Go's GC trace on. From run 2 on, each cluster has its own client, and all 600 connect in the first second of the load.

## Runs

| | Build, each on top of the last unless stated | p50, s | p99, s | Resident GiB | Connections of a node |
|---|---|---|---|---|---|
| 1 | Cluster state machines; posts from one client for each generator; 50 s | 0.73 to 0.75 | 1.5 | 8.0 to 8.1 | 1,160 |
| 2 | First streams, 90 ms election timeout, a client for each cluster; 50 s | 4.7 | 25 | 8.3 to 8.5 | 9,100 |
| 3 | Run 2 with transparent huge pages | 4.1 | 42 | 8.3 to 8.5 | 9,100 |
| 4 | Run 2; batches wait for the stream; compact requests, cached boot clock, early collection | 1.0 to 1.1 | 4.7 to 6.1 | 7.4 to 7.6 | 1,980 |
| 5 | Run 4 with `--batch-interval 25ms` | 1.7 to 1.8 | 5.9 to 10.4 | 7.5 to 7.6 | 2,200 |
| 6 | Run 4; sources merge batches while two are open | 0.9 | 7.6 to 7.8 | 7.6 to 7.7 | 1,990 |
| 7 | Without compact requests, cached boot clock and early collection | 0.80 to 0.84 | 7.3 to 10.7 | 8.2 to 8.3 | 2,330 |
| 8 | Run 6 without early collection; workers yield, frames are gated | 0.58 to 0.60 | 3.2 to 3.9 | 7.4 to 7.8 | 2,220 |
| 9 | Two hedges a second for each client, instead of 50 | 0.21 to 0.22 | 1.0 | 7.2 to 7.4 | 2,080 |
| 10 | Run 9 with `--election-timeout 600ms` | 0.17 | 0.93 to 0.95 | 6.9 to 7.5 | 2,040 |
| 11 | Run 9; one more hedge for every 32 acknowledgements | 0.36 | 1.5 | 7.4 to 7.5 | 2,050 |
| 12 | Run 9; a hedge that wins is refunded | 0.23 to 0.24 | 1.3 | 7.3 to 7.5 | 2,140 |
| 13 | Run 12 again, for 90 s | 0.27 to 0.28 | 1.2 to 1.3 | 7.8 to 8.0 | 2,060 |
| 14 | Run 12; all nodes paused for 5 s; 45 s | 0.33 to 0.34 | 7.1 to 7.6 | 7.6 to 7.7 | 2,030 |
| 15 | Run 12; the leader killed, and started with an empty disk 5 s later; 80 s | 0.36 to 0.38 | 1.9 to 2.0 | 7.0 to 7.9 | 2,140 |
| 16 | Run 9 at half the size and rate | 0.07 | 0.24 to 0.31 | 3.6 to 3.9 | 1,200 |
| 17 | Run 12 at half the size and rate | 0.07 | 0.22 to 0.25 | 3.6 to 3.8 | 1,180 |
| 18 | Run 12 with `--election-timeout 600ms` | 0.20 to 0.21 | 0.93 to 0.96 | 7.2 to 7.6 | 2,070 |

Run 14's pause was from 15 to 20 s, and its p99 by 10 s interval was 1.2, 8.1, 4.2, 0.9 and 0.6 s. In run 15 the latest alert took 2.6 to 3.0 s. The empty node
replayed the logs, which were a minute old, and was ready after 31 s; the copy of a checkpoint (1.57 GB) was not timed. Routine checkpoints took 23 to 67 s.

## What each change gained

| Change | Evidence | Gain by itself |
|---|---|---|
| Hedge budget | The budget was that of one client, so 600 had 30,000 hedges a second. The nodes acknowledged about 32M actions for 27M, and followers parsed and forwarded to the same slow leader. | p99 3.5 to 1.0 s; refused requests 17,000 to 1; a follower's CPU 5 to 3.1 cores |
| Workers yield each millisecond; at most a quarter of the cores encode frames | An execution trace had up to 1,580 runnable goroutines. The event loop waited for a core 30% of the time, and the log's writer 27%. Nodes reported "a log write is slow" on an idle disk, and gave up the leadership. | p99 about 8 to 3.5 s. The two were not measured apart. |
| Requests without common names and zero bytes | They were half of a pod's placement record. | Those records 1,190 to 750 MB; 322 to 292 bytes an object; about 0.7 GiB resident |
| The boot clock is read only after the wall clock jumps | Its system call was 13% of the loop's samples. | 0.91 to 0.23 s of the loop in 10 s |
| Sources merge batches while two are open | 600 sources offered up to 60,000 batches a second, and nothing slowed them. | None measurable while the hedges dominated (runs 4 and 6). In run 9 the leader took 17,000 batches a second. |

## What failed

- **The first guess, that garbage collection was the whole tail.** A median of a second cannot come from a collector that runs a fifth of the time. The larger causes were feedback loops.
- **A low hedge budget by itself** broke failover. With the leader paused at the reference size, the latest alert took 1.0 s: a client avoids a node after two lost hedges, and each now waited 500 ms.
  That build (run 11) also gave credit for acknowledgements, which does not help, since a paused leader gives none. Refunding a hedge that wins gave 97 to 144 ms.
- **Starting collections early** with `runtime.GC` under a distant heap goal, to save memory without assists ([patch](studies/ten-times-the-fleet.patch)). Resident memory did not fall
  (runs 6 and 8), because with its duty bounded the runtime's own cycles still came, and it took CPU that the leader lacks. It also counted unswept garbage, and so started too often.
- **Transparent huge pages** shortened marking by a fifth at most, and lengthened the pauses from under 2 to about 8 ms. That was in the collapsed runs 2 and 3, so it deserves another try.
- **`MaxConnsPerHost`** against the 9,100 connections. They came from 600 clients with 15 each.
- **A longer batch interval** (run 5), while the hedges dominated.

## Why run 12 missed

**Latency: the leader is out of CPU while it marks.** Outside a collection it uses about 5.5 of 8 cores, 18 µs an action, and the tunnels one more:

| Leader, cores | |
|---|---|
| Steps: decode 0.5, ledger 0.9, chain and results 0.4 | 1.8 |
| Streams: read, parse, encode, reply | 1.2 to 1.4 |
| Event loop, which is serial | 0.5 |
| Marking, on average | 0.5 |
| Checkpoint, while one is written | 0.3 |
| Publisher, log writer, scheduler, Pebble | The rest |

The heap has 11M objects, 7M of them in the definitions of namespaces and policies and in the exposure index. Marking them takes 2.0 to 2.3 s of CPU, so two cores for 0.5 to 1.1 s. At 430 to 700 MB
of allocation a second that happens every 4 to 7 s. A backlog builds up for that long, which is the p99, and the 90 ms election timeout expires in many cycles.
The floor on these machines is three or four loaded round trips and the batch interval, 35 to 80 ms, so 50 ms also needs a better network.
Checkpoint pacing and the verdict store did not show as causes: I/O pressure was about 1%.

**Memory** is 1.5 times a live heap of 4.7 to 4.9 GB, plus what is allocated during marking. A smaller factor costs marking time in proportion.

| Live, MB | Run 12, roughly | Floor, estimated |
|---|---|---|
| Identifiers and names of pods and claims | 1,270 | 800, with binary UIDs |
| Placements | 750 | 300, in the same record and with shared requests |
| Hash indexes | 320 | 150 |
| Pod lists of nodes and tenants | 300 | 120 |
| Devices, entries and counters | 650 | 370 |
| Namespaces, policies and the exposure index | 650 | 180 |
| Logs' cache, Pebble, work in flight, and the rest | 850 | 300 |

**At the reference size** a node is resident at 940 to 1,010 MiB under load, with a live heap of 580 MB. Its peak, 1,270 to 1,370 MiB against 1,285 for 0.1.0, comes in the 3 s in which the initial state
arrives: the collector's tuner then grants up to 112 MiB of headroom for each core, and it is returned within 15 s. That was left as it is, because backlogs need the headroom. 0.1.0 was not run again beside it.

## With the ledgers outside the Go heap

[That change](off-heap-ledger.md) came with others: reused buffers, paced sources, and an election timeout that follows the loop's delay. The method is the same. Each row is one run of 20 to 40 s,
in which every generator verified every verdict. The hosts were busier than before: steal time was 3 to 20% of a node, and it moves the p99 more than any variant below.

| | Build or variant | p50, ms | p99, ms | Resident GiB |
|---|---|---|---|---|
| 19 | Compact ledgers outside the heap | 79 to 81 | 182 to 194 | 3.6 to 4.0 |
| 20 | Run 19 with the stages timed | 91 to 96 | 280 | |
| 21 | **Failed:** sources paced at 15 ms at most, instead of 50. The event loop was busy 80% of the time. | 195 | 311 to 319 | |
| 22 | **Failed:** the leaders of the logs spread over the nodes | 89 to 117 | 185 to 269 | |
| 23 | **Failed:** the sources spread over the nodes, with 30% of steal time | | About 315 | |
| 24 | One record for each pod, with 17% of steal time on the leader | 334 to 343 | 620 to 626 | 3.3 to 3.6 |
| 25 | Run 24, paced at 28 ms at most, with 6% on the leader | 110 | 251 to 254 | 3.4 to 3.7 |

In these short runs marking takes 80 to 170 ms, of a live heap of 0.5 GB, and is not the tail. The stages of run 20:

| Stage, ms | p50 | p99 |
|---|---|---|
| The source waits for its next batch | 23 | 52 |
| To the leader, and parsed | 4 | 93 |
| Proposed | 4 | 13 |
| Committed | 16 | 56 |
| Evaluated | 3 | 27 |
| The result committed in the control log | 15 | 213 |
| Published | 4 | 43 |
| Through the feed | 5 to 11 | 33 |

**Why 50 ms is missed.** A batch costs the leader as much as ten actions, so it can afford about 12,000 a second, which is one from each of 600 sources every 50 ms. That wait alone is the target.
Two commits of 15 ms follow it. And the leader has no CPU to absorb a burst: 4.5 cores for the process, 1.3 for its tunnels, up to 1.3 stolen. A follower uses 2.3.

| Leader at 260,000 actions/s, cores | |
|---|---|
| Steps: ledger 1.0, decode 0.3, chain and results 0.3 | 1.6 |
| Streams: read 0.25, parse 0.15, encode 0.3, reply 0.25, other 0.15 | 1.1 |
| Event loop | 0.8 |
| Checkpoint, while one is written | 0.4 |
| Log writer and reader, scheduler, collector, Pebble | 0.6 |

## Twenty minutes

**The short runs misled.** The one long run, of 360M actions and 420,696 alerts, all verified, had a p99 of 2.3 to 2.4 s. Steal time was 1.0 to 1.5%, so the host is not the cause.
No earlier build was run for as long, so this does not compare with the 1.2 to 1.3 s of runs 12 and 13.

| Minutes | 0 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 |
|---|---|---|---|---|---|---|---|---|---|---|
| Lowest p99 of 10 s, in s | 0.38 | 0.13 | 0.69 | 0.79 | 0.79 | 0.34 | 0.16 | 0.31 | 0.66 | 0.72 |
| Highest | 0.83 | 1.1 | 1.3 | 2.1 | 3.1 | 1.9 | 3.0 | 1.0 | 2.8 | 8.1 |

- The live Go heap doubled to 0.95 GB, and a cycle's marking rose from a mean of 0.16 to 0.24 s to one of 0.57 to 0.85 s. In a heap profile at the end, the publisher had allocated 400 MB of it: incidents and their
  breaches 270, and decoded results most of the rest. They are small objects with pointers. The injected bugs raise 350 alerts a second, far more than a real fleet should; a run without them was not made.
- The control log's leader changed 37 times, and the nodes refused 87,000 requests.
- The ledgers' pool grew from 2,554 to 2,736 MiB, ever more slowly, while their counted size stayed at 3,078. A single ledger's heap does not grow under the same churn, so the pool's fragmentation is the suspect.
- Three periods of one or two minutes had a p50 of 55 to 90 ms, and the rest mostly 200 to 900 ms. What switches between the two states was not found.

The runs with faults were of a build ten minutes older. The node that took 87 s had no checkpoint, and replayed the initial state. The one that took 51 s replayed for 9 s, downloaded 1.2 GB in 18 s,
loaded it in 10 s and caught up in 14 s. The large cluster's run was of build 24, with 14% of steal time on the leader, and twenty times the fleet was run before the pod's records were merged.

## What remains

1. **Fewer objects for incidents**, or incidents outside the Go heap. Measure it in a run of at least ten minutes.
2. **Cheaper batches.** One connection that carries the batches of many clusters, from a regional relay, would share a read, a reply and a log entry among them.
3. **No second encoding.** The leader parses a frame, encodes it for the log and decodes it again.
4. **Nodes with 16 cores and a real network** are not measured. They would allow an interval of 25 ms, and give back the tunnels' core.

## Twenty minutes after the redesigns

**The question for several machines:** the short runs misled once. Over loopback, 30 s now have a p99 of 70 ms. Does the p99 or the memory still grow over twenty minutes, on the same kind of machines and network as the run above?

One run at commit b0867117, with TLS and tokens: three nodes and three generators on VMs of 8 vCPUs each, with 7 to 10% of steal time on the nodes. Each generator ran
`bench --server A,B,C --scale 3.3333 --rate 100000 --bugs all=0.0001 --duration 20m --garbage-gib 10`. All verdicts of 360M actions and all 427,601 alerts were right.

| Generator | Its longest delay | p50 | p99 | Latest |
|---|---|---|---|---|
| 1 | 0.15 s | 54 ms | **385 ms** | 1.3 s |
| 2 | 4.5 s | 63 ms | **1,191 ms** | 5.6 s |
| 3 | 2.8 s | 55 ms | **422 ms** | 3.6 s |

| Minutes | 0 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99 of generator 1, in ms | 143 | 177 | 109 | 347 | 220 | 236 | 326 | 253 | 257 | 674 |

**The targets of 100 ms and 4 GiB were missed.** The p99 fell from 2.3 s, but it still grows with time, and so does the memory: a node had 3.4 GiB resident at the start and 4.8 to 4.9 GiB at the end, with a peak of 5.1 GiB.
The peaks above 2 s were each seen by one generator only, and are as long as that generator's own delay. The leader's machine was 65% busy. No profile was taken then. [A later one](long-runs.md) has the causes.
