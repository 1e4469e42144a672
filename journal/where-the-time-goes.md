# Where the time goes

## The question for a quiet machine

Which phase holds the median and the slowest 1% of commit to alert on three 8-core nodes, and are the nodes computing or waiting then?
The development machine cannot say: other work keeps most of its cores busy, and a node's threads waited there for a core longer than they ran.
The smallest setup that answers it is one quiet machine of 32 cores, which also gives all stamps one clock.

## Method

```sh
go build -o bin/bench ./bench && go build -o bin/plimsoll ./cmd/plimsoll
bench/phases.sh bin/bench bin/plimsoll /tmp/phases     # six minutes; SEED=2 and load names are optional
```

One VM with 32 vCPUs of an AMD EPYC host and 64 GiB. Each of three nodes is pinned to 8 cores, and the generator to the other 8. They share
loopback and one disk, without TLS, so **a real network's round trips are not in these figures**. The host stole up to 4 of the 32 cores for single seconds, and mostly under 1.
Each load ran with seeds 1, 2 and 3. Every verdict and alert on every node matched the ground truth. A range covers the three runs; a single figure is from seed 1.
[The manual](../docs/internals/simulator.md#phases) defines the phases. Commit 26cbf0a has no stamps, so it was built with cfc10c30, which adds only them, picked onto it. The CPU profiler ran throughout.

| Load | Clusters | Actions/s | Sources | Measured |
|---|---|---|---|---|
| Reference | 60 | 30,000 | One stream each | 40 s |
| Bad release | 300 | 100,000, with 19,000 violations/s, 8,500 in one cluster | One stream each | The release's 12 s of 30 |
| 10,000 clusters | One of 130,000 nodes | 100,000, and a heartbeat a second from each | One relay, a mixed batch every 5 ms | 30 s |
| Ten times | 600 | 300,000 | One stream each | 60 s |

## The table, at 26cbf0a

Times are in milliseconds, as median; p99.

| | Reference | Bad release | 10,000 clusters | Ten times |
|---|---|---|---|---|
| **Commit to alert: median** | **8.4 to 8.8** | **9,200 to 10,300** | **1,020 to 1,250** | **42 to 45** |
| 90% | 11.0 to 11.6 | 35,900 to 36,500 | 1,300 to 1,510 | 64 to 72 |
| **p99** | **13.1 to 14.4** | **41,000 to 41,900** | **1,540 to 1,730** | **273 to 372** |
| Last | 17 to 20 | 41,600 to 42,500 | 1,820 to 2,010 | 462 to 558 |
| The limit, see below | 3.0; 6.0 | 3.0; 6.0 | 3.0; 6.0 | 3.0; 6.0 |
| p99 over its limit | 2.2 to 2.4 | 7,000 | 260 to 290 | 45 to 62 |
| Sender | 2.7; 5.8 | 21; 27,100 | 4.2; 16 | **25; 52** |
| Admission | 1.7; 3.2 | 10; 21,300 | 208; 778 | 2.4; 62 |
| Log write and replication | 1.1; 2.3 | 4.2; 51 | 268; 472 | 3.9; 97 |
| Evaluation | 1.0; 2.2 | **4,220; 22,600** | 113; 456 | 3.1; 38 |
| Result proposal | 0.0; 0.1 | **730; 4,820** | 106; 376 | 0.1; 57 |
| Result commit | 1.2; 2.4 | 6.1; 40 | 211; 482 | 3.2; 101 |
| Publication | 0.3; 3.3 | 17; 802 | 66; 266 | 1.2; 27 |
| Feed | 0.2; 0.5 | 0.0; 76 | 0.0; 6.4 | 0.2; 4.2 |
| The last node's alert after the first node's | 0.4; 2.0 | 18; 809 | 91; 251 | 1.4; 54 |
| **Of the leader's 8 cores** (a follower's) | | | | |
| Computing | 16% (6%) | 49% (35%) | 33% (31%) | 44% (28%) |
| Collecting garbage | 0.5% (0.3%) | 4.5% (3.4%) | 7.9% (7.4%) | 2.4% (1.7%) |
| Go's scheduler | 3.4% (0.8%) | 2.6% (1.4%) | 0.5% (0.3%) | 2.9% (1.0%) |
| Sending and receiving | 3.8% (0.9%) | 6.8% (2.3%) | 0.5% (0.4%) | 6.3% (1.1%) |
| System calls for the disk | 0.8% (0.8%) | 3.3% (3.1%) | 0.1% (0.1%) | 2.1% (2.2%) |
| **Waiting** | **76% (91%)** | **34% (55%)** | **58% (61%)** | **42% (66%)** |
| Part of the time in which some thread waits for the disk | 12% (11%) | 17% (17%) | 1% (2%) | 24% (23%) |
| Threads that wait for a core | 0.02 | 0.20 | 0.08 | 0.21 |
| The event loop, which has at most one core | 53% (19%) | **100%** (42%) | **100% (96%)** | **93%** (37%) |
| The serial publisher, with its decoders | 5% | **111%** | 22% | 14% |
| Waiting for | Input and timers | The publisher and the result pacer | The event loop | The sources' pacing, and the leader's loop |
| Leader's CPU for an action, µs | 71 to 74 | 62 to 63 | 35 to 37 | 16 |

The loop's profile reads up to 108%, because some helper goroutines inherit its label. The shares cover the whole measured time, and not only the fastest 90% of the alerts, since a profile cannot tell those apart.
In the bad release, the p99 was 41.2 to 42.2 s in the largest cluster, 12.0 to 13.7 s in the other affected ones, and 0.67 to 1.03 s in the healthy ones.

### How the limit is counted

On this machine, a loopback round trip takes 0.06 ms (p99 0.12), and a write of 4 or 64 KiB with `fdatasync` 0.15 ms (p99 0.30), over 2,000 and 1,000 trials.
An alert needs seven one-way messages and two syncs in sequence: 0.5 ms, or 1.0 ms with each at its p99. That is the hardware's limit. Sources that batch for 5 ms add 2.5 ms to the median and 5 ms to the p99.

No load needs a queue on top of that. The same build checks a backlog of 8M actions at 2.3M a second with 2.95 µs of CPU each, so 300,000 actions/s need 0.9 of 8 cores.
That cost is demonstrated, not a hardware limit. The release's alerts write about 45 MB/s of log, a tenth of what those synced 64 KiB writes carry.
Evaluating an alert takes an estimated 80 µs (1.2 cores of steps, less 5 µs for each action), so the largest cluster's 8,500 a second fit in the one core that a cluster's steps have.

### Why the slowest were slowest

| Load | The slowest 1% | Cause |
|---|---|---|
| Reference | Spread over 23 to 30 of the 41 seconds. They waited 4.2 to 4.7 ms in the sender, and 2 ms instead of 0.3 in publication. | No fault and no slow node: they just missed a batch and a round. With 8 cores the pacer allows 12,000 batches a second, so a batch has about 3 actions, and the leader's CPU goes to batches. |
| Bad release | All in the largest cluster, and all due in one second | Waiting for others. While the release runs, the publisher is saturated: two thirds for the store, of which compression is 44%, and a third for incidents. The result pacer then lets that cluster publish 1,900 alerts a second over 54 s, while most cores idle. Its unpublished results stop its evaluation, its backlog stops admission, and 429s fill the sender's window, so the wait shows in whichever of those phases comes first. |
| 10,000 clusters | In no particular cluster, and not during collections. Every phase on the loop is slow. | Waiting for one thread, on all three nodes. An alert passes the loop's queue in six phases, for 70 to 270 ms each. The loop spends 20% on control entries, 20% on the reviewer's scans, 16% on proposing results, 13% each on finished steps and dispatch, and 12% on admission. |
| Ten times | In 2 or 3 seconds of the first ten, in every run. The later intervals of 10 s have a p99 of 72 to 172. | More work for the leader's loop, which is 93% busy on average: its phases take ten to thirty times their median, and the sender's does not change. The likely trigger, not isolated, is that 600 sources start at 5 ms until the cell paces them. The median is that pacing: 25 of 45 ms. |

No node was ever short of cores, disk or network. So the machines mostly waited, and the remedy is in how they coordinate: less work on the loop and the publisher, no pacing of a cluster while
they are idle, and cheaper batches, so that sources need not be slowed to 50 ms.

## Wrong guesses

- The first run at ten times had steal time, and I blamed its slow first seconds on that. They repeated in both further runs, with under one core stolen.
- Garbage collection was expected to be the tail at ten times. At this commit only 1 to 24% of the slowest alerts were due during one, against 13% of all. The loop hid it: see the next table.
- A release that only accepts pods that do not fit made at most 14,000 violations a second, because most binds still fill freed room. The preset piles pods on one node at a time, and releases claims early too.
- The generator touched too little memory before a release, whose three feed readers allocate 12 GiB. At dc56bba6 that run had a feed phase with a p99 of 385 ms, and 9.9 s in the largest cluster.
  With the memory touched first, the same build had 3 ms and 2.9 s. Both are single runs, and the machine was also faster in the second: its backlog rate had risen from 2.4M to 3.3M actions/s. The table above has the earlier generator, but its feed phase is a thousandth of its p99.

## After the first changes

One run each with seed 1. The last column is 42b67c6f with room for 12,000 connections instead of 5,000, for 15 s. Its agents knew only the leader, since the generator may open 20,000 files.

| | Bad release, dc56bba6 | 10,000 clusters, dc56bba6 | Ten times, dc56bba6 | 10,000 agents |
|---|---|---|---|---|
| Commit to alert | Largest cluster 1,870; 2,880. Other affected 27; 225. Healthy 26; 228. | 145; 434 | 37; 79 | 76; 443 |
| Notable phases | Publication 3.3; 183 | Log 33; 119, result commit 30; 127, evaluation 24; 122 | Sender 26; 52, evaluation 2.0; 22 | Sender 27; 66, admission 12; 147, publication 1.9; 156 |
| The leader's loop | | 100% | 72% | 95% |
| Due during a collection: the slowest 1%, and all | | 59%, 17% | 81%, 13% | 83%, 19% |

## The table after the redesigns, at 47e8073e

The method and the limit are the same, on another VM of that size. Its host was busy: over all runs, the steal time was a fifth of the time that the VM computed.
A cell has seed 1, then seed 2. Release 0.2.0 ran after each load, without the profiler. Times are in milliseconds. Every verdict and alert matched.

| | Reference | Bad release | 10,000 clusters | Ten times |
|---|---|---|---|---|
| Commit to alert: median | 8.0, 13 | 41, 238 | 25, 54 | 56, 43 |
| 90% | 11, 43 | 238, 3,700 | 66, 136 | 1,430, 67 |
| **p99** | **16, 86** | **847, 4,130** | **190, 249** | **5,490, 177** |
| Last | 40, 148 | 978, 4,210 | 303, 370 | 6,990, 425 |
| p99 of release 0.2.0 | 30, 17 | 36,300, 45,400 | 1,190, 9,870 | 401, 553 |
| The better p99 over its limit of 6.0 | 2.7 | 141 | 32 | 30 |
| p99 of the sender | 5.8, 25 | 25, 53 | 15, 14 | 3,880, 52 |
| Of the admission | 3.5, 17 | 16, 2,090 | 20, 27 | 250, 23 |
| Of the log write and replication | 4.1, 24 | 27, 38 | 59, 67 | 98, 35 |
| Of the evaluation | 2.1, 9.7 | **506, 3,370** | 44, 71 | 689, 32 |
| Of the result's proposal | 0.3, 2.2 | **463, 983** | 18, 35 | 65, 21 |
| Of the result's commit | 4.2, 23 | 27, 49 | 44, 60 | 88, 33 |
| Of the publication | 1.3, 8.2 | 168, 353 | 37, 77 | 62, 14 |
| Of the feed | 1.5, 14 | 13, 30 | 9.8, 7.4 | 4,050, 7.4 |
| Of the last node after the first | 2.5, 19 | 198, 418 | 71, 124 | 3,220, 24 |
| Of the leader's 8 cores: computing, with collecting and scheduling | 17%, 20% | 65%, 72% | 42%, 48% | 43%, 50% |
| Sending and receiving | 4%, 7% | 5%, 5% | 1%, 2% | 6%, 7% |
| System calls for the disk | 1%, 1% | 4%, 4% | 1%, 1% | 2%, 3% |
| Waiting | 79%, 72% | 26%, 19% | 56%, 50% | 49%, 41% |
| The event loop's share of one core | 39%, 57% | 70%, 74% | 81%, 92% | 69%, 82% |
| Leader's CPU for an action, µs | 63, 77 | 39, 49 | 36, 42 | 14, 16 |

In the bad release, the p99 was 884 and 4,150 in the largest cluster, 395 and 638 in the other affected ones, and 216 and 440 in the healthy ones.

| Load | Why the slowest were slowest | What stands in the way |
|---|---|---|
| Reference | In the second run every phase was several times slower at p99, which suggests the host. | The leader's CPU goes to batches of about three actions. |
| Bad release | All were in the largest cluster, and due within two seconds. Its results wait for their turn, and then its evaluation falls behind. | The nodes now compute, and no longer wait: steps, the store and the incidents take about 1.4, 1.3 and 0.6 cores on each. A slower host leaves no margin. |
| 10,000 clusters | About 60% were due during a garbage collection, against 5% of all. | The leader's loop is still 81 to 92% busy. With a connection for each agent, one run had a p99 of 351. |
| Ten times | In the first run the generator collected garbage and was up to 1.3 s late, and the delay is in its sending and reading. That run measures the generator. | The sources' pacing of 50 ms is most of the median. |

A third run, with seed 3, had a p99 of 52 at the reference load (0.2.0: 13), **17,500** in the bad release (42,800), 118 with 10,000 clusters (8,940) and 974 at ten times (417).
In that bad release the healthy clusters had 3,070, and the generator was up to 35 ms late, which suggests steal time. That was not measured for single runs.
So this machine shows no gain at the reference load or at ten times, and cannot rule out a loss. Only the new build ran with the profiler. With a connection for each agent, seeds 2 and 3 had 569 and 275.

Three runs of the bad release with the leader killed had a p99 of 2,040, 1,310 and 2,190 in the largest cluster, and of 507, 296 and 222 in the healthy ones. Their alerts matched, but `bench` did not verify their verdicts
on the restarted node, which answered 503 while it was still fetching its history. It now waits for that. Later runs on a quiet host are with the [storms](alert-storms.md#the-leader-killed-on-a-quiet-machine) and the [10,000 agents](many-clusters.md#one-connection-for-each-agent-again).

## The table after release 0.3.0, at 57484ef7

The method and the limit are those above, with the [repaired generator](load-generator.md) and seed 11, one run each. The host was quiet. Times are in milliseconds, as median; p99. Every verdict and alert matched.
On the busy host, a pinned busy loop competes for five of each node's eight cores. The 10,000 agents now know all three nodes, and hedge.

| | Reference | Bad release | Bad release, busy host | Ten times | 10,000 agents |
|---|---|---|---|---|---|
| Commit to alert: median | 8.3 | 43 | 4,620 | 36 | 396 |
| 90% | 11 | 119 | 14,200 | 55 | 1,340 |
| **p99** | **14.5** | **428** | **14,700** | **66** | **2,230** |
| Last | 27 | 647 | 14,800 | 97 | 2,830 |
| p99 over its limit of 6.0 | 2.4 | 71 | 2,400 | 11 | 370 |
| p99 of the largest, the other affected and the healthy clusters | | 503, 262, 245 | 14,700, 7,180, 311 | | |
| Sender | 2.7; 6.0 | 13; 26 | 16; 53 | **26; 52** | 28; 133 |
| Admission | 1.7; 3.9 | 2.0; 18 | 35; **9,260** | 1.7; 9.7 | 15; **1,210** |
| Log write and replication | 1.0; 4.1 | 3.2; 20 | 23; 58 | 1.5; 7.6 | 4.5; 52 |
| Evaluation | 0.9; 2.3 | 6.2; 110 | **1,860; 12,500** | 1.8; 17 | 59; **1,740** |
| Result proposal | 0.0; 0.4 | 2.8; **207** | 208; 3,950 | 0.0; 5.5 | 0.0; 31 |
| Result commit | 1.1; 3.9 | 4.4; 19 | 20; 89 | 1.2; 5.7 | 4.0; 34 |
| Publication | 0.1; 2.3 | 5.0; **209** | 23; 354 | 0.3; 9.7 | 1.8; 52 |
| Feed | 0.3; 1.6 | 0.9; 23 | 2.9; 35 | 0.3; 4.2 | 1.2; 444 |
| The last node's alert after the first node's | 0.3; 3.6 | 6.0; 219 | 35; 450 | 1.1; 13 | 6.3; 318 |
| **Of the leader's 8 cores** (a follower's) | | | | | |
| Computing | 12% (5%) | 68% (55%) | 36% (29%) | 36% (23%) | 47% (29%) |
| Collecting garbage, and Go's scheduler | 3% (1%) | 4% (4%) | 2% (2%) | 4% (1%) | 6% (3%) |
| Sending and receiving | 4% (1%) | 5% (2%) | 3% (1%) | 6% (1%) | 12% (3%) |
| System calls for the disk | 1% (1%) | 6% (5%) | 1% (1%) | 1% (1%) | 1% (1%) |
| Waiting | 81% (94%) | 17% (35%) | 59% (68%) | 53% (75%) | 35% (66%) |
| Threads that wait for a core | 1.0 (0.5) | 0.6 (0.4) | **5.0 (3.4)** | 0.4 (1.0) | 0.4 (0.9) |
| Part of the time in which some thread waits for the disk | 11% | 30% | 8% | 19% | 12% |
| The event loop's share of one core | 33% (11%) | 67% (25%) | 34% (12%) | 58% (16%) | **99%** (47%) |
| Cores of steps, the publisher and the incidents | 0.4 | 1.8, 1.4, 0.6 | 1.0, 0.6, 0.3 | 1.5, 0.1 | 1.3, 0.1 |
| Leader's CPU for an action, µs | 56 | 43 | 34 | 13 | 56 |
| Largest resident memory, GiB | 1.0 | 1.7 | 2.3 | 3.7 | 5.6 |
| The generator's own delay: p99, longest | 1, 6 | 4, 25 | 5, 35 | 4, 23 | 68, 352 |
| Stolen CPU time, s | 0.1 | 0.9 | 0.4 | 0.5 | 1.1 |

| Load | Why the slowest were slowest |
|---|---|
| Reference | No phase stands out. They were spread over 13 of the 21 seconds. |
| Bad release | More work: 97% were in the largest cluster, and all were due in two seconds. They waited 200 ms each for their result's proposal and for publication. |
| Bad release, busy host | A slower machine. The storm needs 6.6 cores on the leader and 5.2 on a follower, and they got 3.3 and 2.6, although three free cores and half of five make 5.5. The backlog of the largest cluster grows until its batches are refused. |
| Ten times | They just missed a batch: the cell paces its sources to 50 ms. |
| 10,000 agents | Waiting for one thread, the leader's loop. Hedges add to its work just when it is behind. The generator was late too, so the sender's and the feed's tails are partly its own. |

## The busy host after the changes, at 7641523b

The method, the limit and seed 11 are those of the last table. It is one run, with 0.7 s stolen, and every verdict matched. Only this load was split into phases again; [the manual](../docs/reference/performance.md#one-cell) has the totals of the others.

| | Median, ms | 90% | p99 |
|---|---|---|---|
| **Commit to alert** | 92 | 158 | **246**, or 41 times its limit. The last took 340. |
| Sender | 26 | 46 | 53 |
| Admission | 3.2 | 10 | 27 |
| Log write and replication | 7.9 | 20 | 38 |
| Evaluation | 14 | 40 | 63 |
| Result proposal | 5.8 | 26 | 84 |
| Result commit | 9.3 | 19 | 36 |
| Publication | 8.3 | 25 | 84 |
| Feed | 3.6 | 11 | 22 |
| The last node's alert after the first node's | 11 | | 125 |

Of its 8 cores the leader used 42% for computing, 2% for collecting and scheduling, 3% for the network and 2% for the disk, and a follower 33%, 2%, 1% and 2%. On average 3.5 and 2.4 threads waited for a core.
The leader took 27 µs for an action instead of 34. The p99 was 265 ms in the largest cluster, 224 in the other affected ones and 185 in the healthy ones.

**Why the slowest were slowest.** 82% of the slowest 1% were due within 250 ms before a collection ended on the leader, against 22% of all.

**What stands in the way** of 100 ms for healthy clusters: pacing takes up to 53 ms, and each of the seven later phases can wait for a shared core. Without the busy loops those clusters have 67 to 73 ms.

**10,000 agents did not gain.** Against the nodes of release 0.3.0, with the same client, the p99 was higher in all three pairs, and 4.2 s with the leader killed. The cause of that difference was not traced.
The collector's smaller headroom is a suspect, since it also took 1 GiB off the peak. The leader's cost for a batch, and the second encoding of each action, are unchanged.

## The cost of the fixes to checks, history and tenant lists, at ae71223f

84b8c6cf and ae71223f alternated, with seeds 51 to 53, and every run was verified. The host withheld up to 11 s of CPU time from a reference run, and 18 to 106 s from a bad release, so the latencies show no difference.

| | 84b8c6cf | ae71223f |
|---|---|---|
| `reference`: p99, ms | 21.0, 17.8, 16.9 | 16.3, 16.0, 15.8 |
| Its CPU time for an action, µs | 69.7, 69.7, 65.9 | 65.8, 75.6, 67.5 |
| `bad-release`: p99, ms | 249, 227, 115 | 244, 145, 125 |
| Its CPU time for an action, µs | 40.8, 41.0, 40.9 | 40.8, 43.7, 42.2 |

## NATS JetStream as a peer

`bench/jetstream` sends the same batches through three servers. [The results](studies/earlier-figures.md#compared-with-nats-jetstream) are from the same machine, alternated with dc56bba6.
Twelve streams instead of six raised its median with 60 sources from 14 to 16 ms to 19 to 21, and lowered its p99 from 75 to 105 ms to 43 to 56. No other setting was tuned.
The aim was half of its p99 and all of its uncompressed throughput. The throughput is met. The p99 is met with 60 sources in two runs of three, and missed with a relay, where
the sender's own batching takes 5 ms of JetStream's 12.
