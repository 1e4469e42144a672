# Latency, CPU time and throughput of the cluster state machines

[The second round](#the-second-round) has the newest figures, and [elections](elections.md) the work on failover.

## Problem

The [new core](cluster-state-machines.md) removed 0.1.0's timers, and with them everything that gathered work. On separate machines it took
a third more CPU time than 0.1.0, wrote 84 log bytes an action instead of 59, and checked a backlog at 743,000 actions/s instead of 1,375,000.

All runs here: three nodes and a generator, each a VM with 8 vCPUs of an AMD EPYC, TLS and tokens, every verdict verified unless stated.
A round trip takes 2.5 ms (3.5 ms to the third node; p99 4 to 8 ms) through tunnels that use the nodes' cores, and a synced write 0.8 to 1.2 ms. Steal time was 0 to 7%.

## Roofline

| Part of an alert's path | ms |
|---|---|
| The source's batching, at most one batch in 10 ms | 5 at the median, 10 at p99 |
| To the leader | 1.25 |
| Two commits, each a round trip and a sync | 7 |
| To a follower, and on to its reader | 2.5 |
| **Without any processing or jitter** | **16 at the median, 21 at p99** |

So 25 ms leaves 4 ms for the jitter of seven messages and two syncs, and for about 15 wake-ups of a thread. An agent has no batch interval, but waits for each acknowledgement, which takes about as long here.

The work itself is about 3 µs an action on each node, or 0.3 cores for the cell. But the reference load is 5,500 batches a second of 5.4 actions each, and each finds its core cold:
a step took 20 µs an action, ten times what it takes in a backlog. The first profile was flat: 28% event loop, 26% steps, 18% HTTP, 12% Go scheduler, 6% log.
**CPU time follows batches, messages and wake-ups.**

## Reference load, change by change

One run of 20 s each, so only large differences mean anything. Runs marked * had the CPU profiler on for 8 s, which seems to add about 4 ms.

| Build | p50, ms | p99, ms | Cores: leader, followers | Sum | Log bytes an action |
|---|---|---|---|---|---|
| 0.1.0 * | 32.0 | 58.6 | 1.71, 1.63, 1.83 | 5.17 | 59 |
| New core * | 22.4 | 43.7 | 2.42, 2.07, 2.44 | 6.93 | 84 |
| + batches to the leader, rounds, lazy commit notices, one goroutine for a burst of steps * | 21.4 | 37.6 | 2.58, 1.27, 1.45 | 5.30 | 82 |
| + streams * | 23.2 | 43.8 | 2.37, 1.26, 1.43 | 5.06 | 82 |
| + followers read every 20 ms * | 21.8 | 52.2 | 2.28, 1.07, 1.20 | 4.55 | 83 |
| + fixed Huffman tables, 90 ms election timeout, safe verdicts every 100 ms | 17.6 | 35.5 | 2.03, 0.96, 1.28 | 4.27 | 70 |
| The same with `--batch-interval 5ms` at the sources | 16.4 | 39.6 | 2.22, 1.05, 1.33 | 4.60 | 81 |

The first four changes were measured only together, for lack of time.

- **Rounds.** Each log used to propose by itself, on each of three nodes. Now the leader proposes for all logs together, at most every 2 ms, so they share a message and a sync.
- **Lazy commit notices.** Raft sends an empty append after each commit, and the follower answers it. Those of action logs now wait up to 10 ms for the next entries.
  The control log's go at once, because a follower's readers wait for them.
- **One goroutine for a burst.** A pool wakes a second goroutine only once a task has waited 1 ms. I expected steps to become much cheaper; on the leader they went from 0.60 to 0.50 cores.
- **Streams** gained 0.2 cores, half of my estimate. Of the 120 µs that a batch still takes in the server, 30 are encoding its block with cold caches, and 30 are two system calls.
  The benchmark has a client for each cluster, because one shared stream would have hidden those calls.
  The first client went on posting while its stream opened. With 600 clients that became 9,000 handshakes on each node, so batches now wait for the one stream.
- **Followers in bursts.** Their steps went from 0.47 to 0.31 cores.
- **Fixed Huffman tables** took small blocks from 63.6 to 54.0 bytes an action, and from 75.5 to 65.6 for `gpu-cloud`. They were built from the byte frequencies of those two presets at another seed,
  with extra weight on every lower-case letter and digit, so real names may gain less.
- **Safe verdicts every 100 ms** saved 2 bytes an action, but several tests of the status expect a verdict sooner. It is 50 ms again.

## A cluster that is behind

`--backlog N --compress`, thousands of actions/s, one run each:

| Build | Reference, 6M | Hot cluster, 3M |
|---|---|---|
| 0.1.0 | 1,232; 1,375 for 8M | 706 |
| New core | 743 for 8M, verification not finished | |
| + decoding ahead, steps of 4,096 with parallel shards, one node for a cluster's bulk batches | 867 | |
| + a shared budget for waiting actions | 1,224 | 445 |
| + steps of 16,384, and gathering for a cluster with a backlog | 1,133 | 489 |

I had expected serial evaluation to be the cause. But a sixth of all steps' time went to reordering: concurrent requests arrive out of order, the cluster spilled after 4 MiB,
and encoded and decoded much of its input a second time. My first remedy, a higher threshold while more input is queued, did little. Actions behind a gap are quick to take, so the queue is empty just when it matters.

Decoding a task's own batches in parallel then took the hot cluster from 491 to 535. Stack samples on loopback had shown a quarter of its time in serial decoding, because often no further input was queued.
The rest of those samples: router 38%, chain 14%, waiting for or running the shards 15%, spilling 4%.

**The hot cluster is still a quarter to a third slower than in 0.1.0.** Its router takes about 0.65 µs an action in both. The chain's serial work has grown from about 0.08 to 0.3 µs: it sizes each action, estimates its growth twice,
and sorts, merges and spills reordered input. That explains only part of the difference. Not tried: sorting a cluster's admission queue by version, and running the chain's next step beside the ledger.

## Against 0.1.0

A is the build at the end of the first table, with safe verdicts every 50 ms. B also has the parallel decoding, and the changes for [ten times the fleet](ten-times-the-fleet.md): a lower hedge budget, merged batches, and yielding workers.
0.1.0 alternated with A, and once with B. Reference runs last 30 s with a checkpoint every 20 s; fault runs 12 s. The targets ask for longer runs, and three of each.

| Measure | 0.1.0 | A | B | Target |
|---|---|---|---|---|
| Reference: p50, ms | 33.1, 34.6, 40.9 | 21.8, 22.6, 21.5 | 18.3, 19.2, 21.5 | |
| p99 | 164, 51, 85 | 38, 36, 38 | 41, 42, 46 | 25 |
| p99.9 | 264, 58, 158 | 56, 70, 50 | 79, 92, 74 | 50 |
| Cores, three nodes | 5.3, 5.5, 5.1 | 4.6, 4.6, 4.3 | 3.9, 4.3, 4.3 | 2.5 |
| Log bytes an action | 59 | 72 to 73 | 72 to 73 | |
| Peak RSS, MiB | 1,166 to 1,283 | 1,164 to 1,346 | 1,218 to 1,353 | |
| Cores at 3,000 actions/s | 3.5 | | 2.9 | 0.8 |
| A follower paused for 100 ms in every 2 s: p99 | 135 | 33 | 42, 48 | 30 |
| The leader paused for 3 s: latest alert | 415 | 195 | 131, 1,594, 350 | 200 |
| Reference backlog of 6M, thousands/s | 1,232, 1,236 | 1,153 | 1,097 | |
| Hot cluster, backlog of 3M | 706, 841 | 491 | 534 | |

The third run of A had the parallel decoding already. One further run of B was stopped during its verification, and has no figures.

- **p99.** The floor here is 21 ms. The leader's event loop was about half busy, and the round trip alone has a p99 of 4 to 8 ms. I did not trace single alerts, so the split of the rest is unknown. B's tail is worse than A's in all three runs.
- **The 1,594 ms.** The first election took 150 ms. The two remaining nodes had another 2.1 s later, so one of them, or their link, was silent. No node logged a slow disk. **The cause is unknown.** The run of 350 ms was not examined.
- **CPU time** follows the 5,500 batches a second, and at 3,000 actions/s the clusters still send many batches of one action. The heartbeats of a 90 ms election timeout were not measured by themselves.
- **Log bytes.** Blocks are 54 of the 72. The rest is fixed costs: the name and version of each batch, 1,200 results a second, and a frame for each round. One block for several clusters would need the shared decoding that the new core removed.
- **Needless elections.** I saw two in about 25 runs without an injected leader fault, some 15 minutes in all: one in a backlog at full CPU, and one 0.2 s after a start. Once the leader also handed over as unhealthy during the initial load.
  An hour was not measured. At ten times the fleet they are frequent.
- **Isolation.** While another generator attached a cluster of 1.6M actions, the reference clusters' p99 was 163 and 79 ms in the first two intervals of 10 s, and then 33. Both generators shared a machine, and the second did not finish.
  A snapshot, an alert storm and a long gap were not measured.
- **Logs and leaders.** `--shards 1` against 4 changed nothing that one run shows: 2.53 against 2.58 cores on the leader, and 2.33 against 2.37 with streams, since all logs share a round. Its p99 was 79 against 38 ms, and then 41 against 44. Four stay, for isolation.
  Spread leaders were measured only as 0.1.0, where a paused follower costs 135 ms.

## A fault that the new timing exposed

With followers reading in bursts, one seed of the simulation published a wrong verdict as checked. Two nodes disagreed while the third was down. After 3 s the right one reloaded the cluster, and sent no vote meanwhile.
The wrong one saw the disagreement end, and its checkpoint took the wrong state. The third node copied that checkpoint, and made it a majority. A node now keeps its vote until it has compared that step again.

## The second round

The machines are of the same kind. Until the final runs the generator had 4 vCPUs for some series, which it used to 70%; that added 1 to 2 ms to the last hop. Unless stated, a figure is one run of 20 to 25 s with
`--bugs all=0.0003`, every verdict verified. **Steal time decides more than any change below.** The same build had a p99 of 24 ms with 0.1% on the leader and 30 ms with 8% on the generator. An earlier one had 65 ms with 21% on the leader.
So I compared the stage that a change concerns, and counts such as messages, rather than the whole p99.

### Each stage of an alert

A build overlay recorded the time of each stage for each batch and result, and a script joined them by version and step. The clocks of two machines were aligned by the fastest hops in both directions.

| Stage: p50 / p99, ms | Before, 9.5% steal on the leader | Before, with 5 ms batches, no steal | After, no steal on the leader |
|---|---|---|---|
| Waiting in the source | 5.6 / 11.7 | 3.1 / 11.0 | 2.6 / 5.8 |
| To the leader, parsed | 2.1 / 8.5 | 1.2 / 4.6 | 0.8 / 2.3 |
| Waiting for a round | 1.6 / 4.2 | 1.5 / 3.1 | 1.4 / 2.7 |
| Commit 1 | 5.5 / 12.2 | 3.7 / 7.9 | 3.7 / 7.2 |
| The step, in its burst | 1.6 / 4.3 | 1.3 / 3.3 | 0.7 / 1.8 |
| Encoding the result | 0.1 / 0.7 | 0.1 / 0.3 | 0.1 / 0.2 |
| Commit 2 | 5.4 / 11.6 | 3.6 / 7.1 | 3.8 / 7.5 |
| From there to the leader's reader | 2.6 | 1.8 | 1.1 |
| Or to the faster follower's reader | 3.9 / 9.9 | 3.5 / 9.9 | 0.5 / 3.4 |
| **All** | **26.4 / 46.5** | **18.4 / 33.9** | **15.3 / 23.7** |

**The floor.** [A program](studies/latency-floor.patch) that only passes the same seven messages and makes the two syncs, on idle machines and without TLS, took 10.9 ms at the median and 15.0 at p99.
A commit is at that floor. The rest is the waiting that saves CPU time: up to 5 ms in the source, 2 ms for a round, and 1 ms in a burst of steps.

### What each change gained

| Change | Gain by itself | Cost |
|---|---|---|
| Batches every 5 ms instead of 10, and up to four in flight instead of two | Waiting in the source 5.5 / 10.8 to 2.7 / 6.0 ms. With two in flight its p99 stayed at 11 ms. | 10,300 batches a second instead of 6,000: about 0.3 cores, and 77 log bytes an action instead of 70 |
| [Followers commit the control log by themselves](../docs/internals/replication.md#commits) | From the leader's commit to the faster follower's reader: 3.0 / 7.9 to 0.5 / 3.4 ms | One more message for each follower and entry. Reads must wait for those entries. |
| Collections three times rarer, for at most 384 MiB | Alerts that met a collection took 16.3 instead of 9.8 ms on the leader, and were 2% of all. Without them the p99 was 25.1 instead of 27.2. The change itself was not measured apart. | About 200 MiB on the leader |
| A step with an alert leaves its burst | That stage 1.2 / 2.4 to 1.0 / 2.1 ms | |
| Rounds up to 7 ms apart under a light load | At 3,000 actions/s, 3.1 and 3.4 cores became 2.6 and 2.8, with a limit of 6 ms | 3 ms at the median, at that load |
| Followers read every 40 ms instead of 20 | With 50 ms, a follower 1.21 to 1.03 cores; the other had more steal and did not change | A follower takes over a slow cluster 20 ms later |
| An idle loop runs on the goroutine that has work | At 3,000 actions/s: 1.99, 1.67 and 1.59 cores against 2.11, 1.80 and 1.58, and 14% fewer context switches on the leader. None that shows at the full load. | |
| No goroutine, context or token hash for each streamed batch, and pooled parsers | In the leader's profile, stack growth (3%) is gone. The scheduler's share stayed at 16%. | |
| No pings on a busy connection; responses to heartbeats wait for the next message | Only measured together with the above | |
| The leader paces its sources | None at this size. With 600 clusters, a limit of 15 ms instead of 50 gave a p50 of 195 instead of 85 ms. | Up to 50 ms in the source, at that size |
| Safe verdicts every 150 ms with 600 clusters, and at most 64 in an entry | See [ten times the fleet](ten-times-the-fleet.md) | |

On one idle machine with 8 vCPUs for each node, over loopback with TLS, three alternating runs of all changes together, and of that day's work on codecs and the ledger:

| | Before | After |
|---|---|---|
| 30,000 actions/s: p50, ms | 13.2, 11.1, 11.4 | 8.9, 8.2, 8.5 |
| p99 | 25.8, 18.4, 18.8 | 16.0, 14.9, 14.5 |
| Cores | 3.96, 3.27, 3.47 | 3.50, 3.08, 3.36 |
| 3,000 actions/s: cores | 1.77, 1.76, 1.73 | 1.29, 1.27, 1.27 |

### What failed, or was not built

- **A round interval from the last round alone.** Batches arrive in bursts, so one small round made the next wait 6 ms under the full load: that stage's p99 went from 3.1 to 6.6 ms. It follows an average now.
- **Batches every 3 ms** reach the leader's pacing limit, and then wait longer at p99: 7.9 instead of 6.0 ms.
- **`GOMAXPROCS=2`**, against the scheduler's spinning, saved a quarter of the CPU time and tripled the p99. With 1 at 3,000 actions/s the cell still took 2.25 cores.
- **No collections at all** (`GOGC=2000`) gave a p99 of 59 instead of 38 ms and took 1.4 more cores. The first touch of a page is very slow on these VMs.
- **A timer slack of 300 µs** removed a third of a follower's context switches, which are those of Go's `sysmon`, for at most 8% of its CPU time. A process cannot set it for that thread alone, and it would delay every hand-off.
- **Transparent huge pages** for the Go heap saved 5 to 7% of the CPU time in two runs. That is a setting of the machine.
- **Evaluating before the first commit** would save at most 1 ms. Proposing the result before it would save a commit, 3.7 ms. But the ledger cannot roll back, spilled blocks are write-once, and the control log would have to wait for an action log to learn whether a result counts.
- **Polling for ReadIndex less often.** By my count it is 160 of about 3,200 messages a second.

### Leaders and logs

[The prototype](studies/spread-leaders.patch) spreads the logs' leaders, sends each cluster to the leader of its log, and tells the control leader of each commit at once. One run each, from builds some minutes apart:

| | One leader, 4 logs | Spread leaders | 1 log | 16 logs |
|---|---|---|---|---|
| p50 / p99, ms | 16.6 / 27.5; 16.7 / 26.3 | 19.7 / 30.2 | 15.9 / 25.4 | 15.4 / 26.1 |
| Cores | 4.9; 4.6 | 5.5 | 4.5 | 4.5 |
| A follower paused: p99 / latest | 25.3 / 32 | 32.2 / 93 | | |
| The leader paused twice: latest alerts | 144 to 192 | 166, 152 | 148, 140 | 311, 246 |

The spread leaders were measured beside the first of the two builds with one leader, and the other numbers of logs beside the second. Spread leaders add a hop before each evaluation, and their logs share no sync.
Their paused follower lost its logs at its first pause and did not get them back, which flatters that row. With 16 logs, the new leader stalled for 120 ms, twice, while the old one caught up, and that caused further elections.
One log is no faster than four, so four stay, for isolation.

### Against 0.1.0

Three sets of machines, each of which ran 0.1.0 with its own `bench` and then the final build. The generators had 6 vCPUs. Every verdict was verified.
The partitions and power losses alternated on one other set, with a build from 45 minutes earlier. Two further runs of 0.1.0 with a partition (547 and 545 ms) lost their verification to a mistimed power loss, and one never started.

| Measure | 0.1.0 | Now | Target |
|---|---|---|---|
| Reference load for 10 minutes: p50, ms | 30.9, 33.4, 36.9 | 15.3, 16.0, 18.7 | |
| p99 | 56.4, 63.4, 78.0 | 24.5, **28.2, 32.5** | 25 |
| p99.9 | 800, 636, 854 | 34.2, 37.7, 47.3 | 50 |
| Steal time of the leader, and of the generator, % | | 1.7 and 5.9; 0.7 and 1.2; 7.4 and 0.6 | |
| The floor on those machines, idle: p50 / p99 | | 9.8 / 15.3, 8.9 / 12.4, 9.8 / 14.1 | |
| A follower paused for 100 ms in every 2 s: p99 | 136, 153, 154 | 21.4, 27.4, 21.8 | 30 |
| The leader paused, twice in a run: latest alert | 466, 364; 372, 408; 409, 471 | 128, 133; 118, 117; 126, 123 | 200 |
| Killed | 461, 407, 404 | 150, 141, 132 | 200 |
| Cut off | 415, 399, 493 | 144, 193, 166 | 200 |
| Power loss | 444, 419, 461 | 146, 135, 151 | 200 |
| Cores at 30,000 actions/s | 4.89, 5.12, 5.03 | **4.14, 4.33, 4.33** | 2.5 |
| Cores at 3,000 actions/s | 3.31, 3.67, 3.51 | **1.98, 2.32, 1.84** | 0.8 |
| Log bytes an action | 58 to 59 | 71 | |
| Peak RSS, MiB | 1,216 to 1,271 | 1,086 to 1,100 | |

The p99.9 of 0.1.0 comes from four spikes of about a second, 135 s apart in every run. That is about the period of its generator's collections, so they are probably not the cell's.

**The p99 misses 25 ms in two runs of three.** The floor is 12 to 15 ms at p99. The waits that save CPU time add up to 8 ms, and evaluation and publication about 1.5, which leaves 1 to 3 ms for a loaded tunnel and the host.
In the third run the host withheld 7% of the leader's CPU time. The second had little steal time on average, but its p99 by 10 s interval moved between 21 and 37 ms, and I did not trace it.
What remains is shorter batches and rounds, for more CPU time, or one commit.

**CPU time misses both targets.** The ledger's work in a backlog would be 0.3 cores. But the reference load is 10,300 batches a second of three actions, each on a cold core: about 60 µs for its step on each node, and another 100 µs on the leader to read, encode,
admit and answer it. A context switch or a wake-up takes about 20 µs on these VMs, and the three nodes have 33,000 switches a second. An **idle** cell took 0.77 cores, with the profiler on, which is the whole target at 3,000 actions/s:
heartbeats every 15 ms, of whose cost 28% is Go's `sysmon` and 29% its scheduler. Each remedy that I measured costs latency or failover time, which come first.

### The tail of short and back-to-back runs

All runs here were back to back: the data was deleted and the next cell started within two seconds. None had the tail that [0.1.0's runs](throughput.md) had after the first, so the deletion is not its cause. I found three causes of a tail:

- **Connecting.** Sixty clients made their handshakes in the load's first 0.3 s, and alerts then took up to 230 ms. That is 1% of a run of 30 s, and so its p99: 38 ms with that second, 34 without. It explains why build B above had the worse tail. `bench` now connects first.
- **Steal time**, as above. It changed between 0 and 21% within minutes, on the same machines.
- **Fresh memory**, as with `GOGC=2000`. A new process touches each page for the first time, and so does a generator that collects only every 8 GiB.

## The leader's CPU time against 20 µs

The target is 20 µs an action at the reference load, and it is **missed**: the leader takes 52 to 55. A profile on a busy machine, where it took 65, has no part that could close that gap:

| Part | µs an action |
|---|---|
| The event loop: Raft, admission, dispatch, results | 15 |
| Steps, of which the ledger has half | 14 |
| Go's scheduler, mostly waking and parking threads | 10 |
| Reading frames and writing replies | 9 |
| Parsing and encoding frames | 6 |
| The log's writer, the peers' sockets and the publisher | 7 |
| The rest | 4 |

No function of the product has more than 1.5% by itself. Each part follows the 10,000 batches a second, or the 500 rounds. So the roofline was measured by making batches rarer, with
`bench --seed 1 --cpu-sets 0-7,8-15,16-23 --duration 10s --pregenerate 10s --bugs all=0.0003 --garbage-gib 2 --batch-interval D` on a quiet 32-core machine, one verified run each:

| Batch interval | Leader, µs | A follower, µs | p50; p99, ms |
|---|---|---|---|
| 5 ms, the default (two runs) | 54.5, 52.4 | 21 to 23 | 8.5; 14.7 and 8.3; 13.7 |
| 10 ms | 44.4 | 19 | 11.3; 18.4 |
| 20 ms | 30.4 | 15 to 16 | 17.9; 29.2 |
| 30 ms | 30.8 | 16 | 23.4; 39.7 |
| 50 ms | 25.2 | 14 to 15 | 32.6; 59.7 |

**Even a follower, which reads no request and evaluates in bursts, is above 20 µs at the default interval.** Four times the latency would not bring the leader there. The 55 µs are 1.6 of 8 cores, and fall to 14 to 16 at ten times the load,
so they limit no capacity. The default stays, since latency comes first.
