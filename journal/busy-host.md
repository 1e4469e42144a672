# A bad release on a busy host

## Problem

`bench --preset bad-release --busy-cores 5` pins a busy loop to five of each node's eight cores. The p99 was 14 to 16.5 s, and about 1 s in the healthy clusters.

Unless stated, runs are on one VM with 32 vCPUs of an AMD EPYC, with `--duration 8s --pregenerate 8s --release-after 1s --release-duration 7s --phases`, and every verdict and alert verified.
Figures are the p99 in ms of the largest, the other affected and the healthy clusters. Each is one run. The host's speed varied by a third between runs, and a small shortage of CPU time becomes seconds, so compare only within a table.

## Roofline

Three free cores and half of five are 5.5. On a quiet host the storm took 6.6 cores on the leader and 5.2 on a follower. So the work had to fall, which the steps and the store did, and the node had to get nearly all of its share.
The incidents, the store, the loop and the largest cluster's steps are serial, and each needs 0.4 to 0.7 of a core.

**The nodes got only 3.2 cores, while five threads waited.** Linux wakes a thread on an idle core or its previous one, and an idle core takes waiting threads at once. So all threads drift to the three free cores.
A core with a busy loop is never idle. By my reading of the scheduler, it takes a thread only at the periodic balancing, every 0.5 s or more on this machine. I did not trace the kernel; the evidence is the effect of moving threads.

## First series

| Build | p99 | Leader's cores | Stolen CPU time, s |
|---|---|---|---|
| Before | 10,499; 6,773; 1,576 | 2.6 | 2 |
| Dense clusters queue among themselves. All rows below include this. | 8,046; 5,680; 412 | 3.4 | 12 |
| `GOMAXPROCS=4` (not kept) | 7,036; 4,461; 312 | 3.0 | 2 |
| Waiting threads are moved every 30 ms | 6,234; 3,438; 285 | 4.2 | 18 |
| The storm's workers are pinned to the busy cores (not kept) | 6,015; 2,903; 246 | 4.0 | 5 |
| Batches every 50 ms | 6,103; 2,645; 354 | 3.1 | 0 |
| 50 ms, and moves every 30 ms | 5,901; 1,884; 291 | 4.1 | 10 |
| 50 ms, moves every 30 ms, and pinning | 4,832; 546; 256 | 4.0 | 5 |
| **50 ms, and moves every 10 ms** | 494; 249; 224 | 4.0 | 0 |

- **Dense clusters.** Healthy clusters shared four things with the storms: the pool of steps, the node's limit on admitted input, the limit on unpublished output, and the light output pool. Each now has a part for dense clusters.
  The test is the share of alerts, not only their rate, since a backlog with a few alerts must keep all workers.
- **Pinning** ([patch](studies/pinned-storm-workers.patch), on the commit that added dense clusters) was told which cores are busy. A real one would have to find them, and covers only one pool. Moving covers every thread, pins none and changes no priority.
- **50 ms alone** gave nothing in three pairs before any of this (11,182, 10,603 and 8,453 against 12,769, 9,615 and 8,801, on a host with much steal time), and I wrongly dismissed it. The pacer now halves its rate during contention.

## Second series

The steps and the store had become cheaper. With moves every 5 ms, all of the remaining shortage fell on the largest cluster: 3,980; 421; 247. Its results waited up to 1 s for their proposal, while the leader used 3.8 cores.

| Variant | p99 | Stolen, s |
|---|---|---|
| Moves every 2 ms | 2,457; 339; 241 | 10 |
| Two workers for dense clusters instead of four | 4,165; 511; 421 | 34 |
| Storms gather for 20 ms, and followers wait 1 s | 3,356; 495; 269 | 15 |
| The same, with two workers and a window of 256 KiB instead of 768 | 5,492; 1,391; 178 | 13 |

None was kept. Five further runs had 35 to 152 s of steal time, and a p99 of 7 to 10.7 s, four of them with moves. **A node cannot move away from steal time.**
The last row showed that the window limited the throughput. Four changes followed, which were measured only together:

- The encoder took one entry at a time and then waited for the loop, and meanwhile no healthy cluster could propose. It now has a second entry queued, and blocks only the clusters in those entries.
- The window included the incidents' queue, so that stage was idle while an entry was on its way. It has 768 KiB of its own.
- Storms with late input are served by its age, up to 700 ms ahead of their turns. **That is the cost:** a small storm beside one that overloads the cell can be that much later.
- A follower leaves a storm to the leader for up to 700 ms more while other storms are published, since its duplicates would undo that order. A leader that is stuck on one of several storms therefore costs 900 ms instead of 200.

## Result

| Build | Seed 5 | Seed 6 |
|---|---|---|
| Dense clusters, moves and pacing | 3,257; 1,050; 633 | 1,231; 338; 244 |
| **With the four changes, and serial threads moved last** | **243; 205; 181** | **348; 299; 259** |
| The same, but any thread is moved | 306; 242; 213 | |
| The same as the second row, without moves and their pacing | | 3,259; 1,168; 340 |
| The same as the second row, with rounds 6 ms apart (not kept) | | 469; 241; 213 |

The gain of moving serial threads last is within the noise. The whole preset with the leader killed, `bad-release-busy-kill`, had 447; 359; 253.
The backlog was checked at 2.03M actions/s with the balancer, and at 1.77M without.

**Failed:** taking any two queued threads for contention. They also occur on a quiet host, and the reference load had a median of 13.4 ms and a p99 of 22.1, as with a halved batch rate.
Contention now also needs other processes on a quarter of the cores, and less than a quarter idle. The tables precede that condition.

With it, and seed 7, the reference load had a median of 8.4 ms and a p99 of 16.5. **The whole preset `bad-release-busy` had 2,448; 942; 563**, in one run with 18 s of steal time.
So 3 s held in every run of this design, but 1 s only with little steal time. Whether the condition contributed to that run's figure was not isolated.

## What stands in the way of 100 ms for healthy clusters

Their median is 70 ms. At p99, over all alerts, the source's pacing takes 51 ms, the two commits 40 to 50 each, and publication 104 to 215.
A thread that wakes on a busy core waits up to a scheduler tick of 4 ms, and an alert passes about 25 wake-ups. The feed is in log order, so a healthy alert waits behind the window of storms, and a follower's publisher sends no backpressure.
A window of 256 KiB gave 178 ms, but cost the largest cluster seconds.

The leader's fixed costs remain: it takes 8 µs an action more than a follower. Each action is still parsed from its frame and encoded again as a block.
