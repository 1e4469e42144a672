# Growing a fleet to 6,000 clusters

The [directory](directory.md) had been tested with three cells and a dozen clusters. The goal was a fleet that grows from two cells to ten under load, and then checks 3M actions/s for 6,000 clusters with a
p99 under 100 ms while nodes fail. [The record of earlier builds](studies/earlier-figures.md#ten-cells) has the result.

## What did not scale

These came from reading the code with 6,000 clusters in mind. The old code was not run at that size, so the costs in the second column are computed, and no gain was measured by itself.

| Part | Problem | Change |
|---|---|---|
| Redirects | Each carried every record, about 75 bytes a cluster. From about 850 clusters on that exceeded a stream's frame, and the node answered 503 "post the batch", which the client did not do. **The source of a moved cluster was stuck for good.** | A redirect has only the records of its request. One that still does not fit is a 421 without a map, and the client posts. |
| A cell that is down | Each of its 600 agents fetched the whole map once a second from the directory's cell: 270 MB/s of JSON | A client of one cluster asks only for its record |
| Synchronization | After any change, each cell fetched all 450 KB, and a move or an assignment forced that once or twice more | 256 bucket hashes; one change resends about 24 records |
| New clusters | One assignment at a time on each node, each asking all cells for their loads and waiting for its own log | Waiting requests share a round, with one read of the logs and parallel calls |
| `rebalance`, `drain` | One move at a time, and a move takes 0.2 to 0.8 s in a busy cell | Moves run in parallel, see below |
| A streamed batch | In a fleet it had a goroutine, a timer and a `singleflight` call, to wait for the read that excludes a fence | Callbacks share that read |

A change log with a cursor would resend less than buckets do. But a restore resets a cursor, and a cell must also find the records that the directory lacks. Hashes need no state, and serve both directions.

## Load

Memory alone misleads: at 300,000 actions/s a cell's ledgers take about a quarter of their limit on a 32 GiB machine, and its leader two thirds of the cores. The load is now the higher of the two shares.

| Option | Outcome |
|---|---|
| Measured CPU time of the node | Rejected: it cannot be split by cluster, differs between leader and followers, and includes checkpoints |
| One sum of memory and rate | Rejected: a cell can be full in one and look half empty |
| **The higher share, with the rate from the weight of each cluster's input** | Chosen. The pipeline already counts it. For a cell at 300,000 actions/s on 8 cores it gave 68%, where the leader's machine was 55 to 67% busy. |

The rate is the median of three windows of 5 s, so that a snapshot or a transfer does not count. The price: for 15 s after a load has begun, the plan still sees the idle time before it (38% instead of 68% in one rehearsal).

The threshold went from 10% to 5% above the mean. With 10%, an eleventh cell got almost nothing, because ten equal cells are exactly 10% above the new mean.

## Which clusters move, and how many at once

The plan took the largest cluster first. That needs the fewest moves, but the pause grows with the ledger, and the number of alerts in it with the rate, so the delayed alerts grow with the square of the size.
Clusters of up to 32 MiB now go first.

The first parallel version allowed eight moves for each cell. In a rehearsal with one cell at 300,000 actions/s and an empty one, 195 moves took 23 s. The first eight were all near 32 MiB, competed for the source's cores, and delayed
alerts by up to 2.6 s; the later, small ones by 0.4 to 0.7 s. A move now takes one of twelve slots for each 6 MiB. That gain was not measured by itself: in the full run, with a node killed or paused every 15 s and
new clusters loading, 505 moves took 81 s, and the latest alert 4.1 s.

## The checker

`bench` already had the open-loop load, the ground truth of every verdict, and a client for each cluster. The fault suite's recorder has more checks, but keeps every version in memory and assumes one feed.
So `bench --fleet` follows each cell's feed, and passes its statuses to the fault suite's `history.Check`. It does not probe windows or receive pages, and reads each verdict from one node, not from three.

## Rehearsals

| Run | Result |
|---|---|
| Ten cells on three 8-core machines, 6,000 small clusters, 10,000 actions/s from one more machine, a fault every 10 s | All verified. 549 moves took 13.5 s, and `status --fleet` about a second. Alerts took up to 16 s when the last 3,600 clients began: each had connected to its home, was redirected at its first action, and the handshakes saturated the generators' machine. A client now finds its cell before the load, as a running agent has. |
| One cell at full size, and a second added | Lost: the generators started before the nodes listened, and exited. The script now waits. |
| The same again | All verified. p99 114 ms in one cell, and 71 ms in two. |

## The full run

One run, because it takes 480 cores. It had two cells from second 0, four from 55 with their load from 125, and ten from 120 with all load from 179 to 320. The operator's first `rebalance` lasted until second 141, and the script runs
its commands in turn. The last six cells were therefore added by a separate `cells add` at second 120, since their clusters would otherwise have gone to the first four. The script now adds cells independently.

| Seconds | Load, actions/s | What happened | p50, ms | p99 by 10 s, ms |
|---|---|---|---|---|
| 30 to 60 | 600,000 | One node killed | 39 to 66 | 91 to 245 |
| 60 to 120 | 600,000 | 505 moves, and the initial state of 1,200 clusters | 56 to 158 | 205 to 940 |
| 120 to 180 | 1.2M and rising | The last of those moves, and the initial state of 3,600 clusters | 78 to 156 | 442 to 2,158 |
| 180 to 320 | 3M | One cell falls behind; 57 moves | 81 to 134 | 5,500 to 72,000 |

All 30 generators verified every verdict, alert and recorded status, so promises 1, 2, 4 and 5 held. **Promise 3 and the goal of 100 ms were missed.** The generators' mean rates, each to its last verdict, add up to 2.85M actions/s.
Seven generators were at times more than 1 s late, one 8 s; a source that waits for a full window also stops generating, so this is probably an effect.

The directory put 583 to 612 clusters into each of the six new cells, without knowing their sizes. Their loads were 61 to 72%, against 63 to 77% in the old cells.

**The cell that fell behind.** From second 190 the host took 32 to 35% of the leader's CPU time. The leader found itself unhealthy, and tried to transfer its action logs 13 times. None of those transfers completed: the Raft library gives up
after one election timeout, 90 ms, and more than that was in flight. Between two attempts the leader took new entries. Only the control log, whose entries have a lane of their own, changed its leader, and was then handed back to join the others.
The cell refused batches, and had 89% of the sources' retry warnings. It caught up only after the load had ended.
A simulation with a delay of 300 ms on the lane of entries gives the same split of the leaders. A transfer is now [repeated without taking entries](elections.md) (`TestUnhealthyLeaderHandsOverDespiteABacklog`). That was not run on machines again.

The first reading of the log blamed the handing back, which is only a consequence. The samples do not name their cell, so the p99 of the other nine is unknown. Half of all alerts took over 100 ms, so they missed the goal too.

**`rebalance` did not help that cell.** It ran for 84 s to make 21 moves, and for 51 s to make 36, where 505 had taken 81 s. A fence waits for all that the cluster has acknowledged, and the plan does not know that a cell is behind: it saw 63%, and moved clusters *to* it.

Before release 0.1.0, ten independent cells of 2-core nodes had checked backlogs at 3,205,000 actions/s together, 9.7 times one cell, with 600 clusters and loads that overlapped only in part. With one of those cells killed under the reference
load, the other nine had a p99 of 0.12 to 0.78 s before and 0.14 to 0.54 s afterwards.

## A silent node stopped every move

A rehearsal with a paused node had a move of 1.9 s. The calls of a move take long on a healthy node, so they were not hedged. A node that is paused or cut off then held each for 30 or 60 s, and got the retry too, being the first of its cell.
`TestMoveGoesAroundSilentNodes` did not finish in 25 s. A hedge after a fixed delay would copy every large cluster twice. The client now probes `/healthz` during such a call, and tries the next node after 500 ms of silence; the test takes 5 s.
The full run was made before this change. A node that falls silent in the middle of a download still costs 30 s.

## The pause of a move

The goal was under 1 s for 100,000 objects. **It is missed**: narrowly for a new cluster, and by a factor of two to four for one that has been busy. [The record of earlier builds](studies/earlier-figures.md#the-pause-of-a-move) has the figures.
The earlier 0.1 to 0.25 s came from cells of one node in one process, with uniform pods and no history.

The guess was that only verdicts make a history expensive, and those are copied before the fence. That part works: after 3M actions, 3 MB of verdicts travelled before the fence and 14 KB under it, in 4 ms. But the chain keeps a digest of
each action for 70 minutes, to notice a conflicting duplicate, and the digests are part of the state. In that run the state was 24 MB, which took 0.34 to 0.45 s to copy in serial parts and 0.4 to 0.5 s to adopt. After 20M actions, on a heavily loaded machine,
the pauses were 3.2 to 8.0 s. The full run was too short to show this fully, so its moves were cheaper than those of a fleet in service.

| Option, none built | Assessment |
|---|---|
| Move only the newest digests | A few lines, but a conflicting duplicate would go unnoticed for up to 70 minutes after each move |
| Several parts in flight | At most the copying half, and it delays the target's other clusters |
| Copy the sealed blocks of digests before the fence, as the verdicts are | The right one. They never change, and a catch-up already fetches them apart from the state. The block store needs an import that is not tied to an adoption. |

The plan's limit of 32 MiB and its slots count only the ledger, and so underrate a busy cluster.

## Ten cells with automatic balancing

**The question for many machines:** do ten cells at 3M actions/s keep a p99 of 250 ms while nodes fail, and does a cell whose leader has lost a third of its CPU stay under 3 s with no operator?
One machine has the cores for one such cell. The rehearsal with four small cells could not show whether a move completes out of a cell that is overloaded at full size, into cells that are 70% busy.

The run had 30 nodes on VMs of 8 vCPUs and 30 generators on VMs of 4, with TLS, at commit 198df3b1. It took about 70 core-hours, of which a first attempt took a third: its data directories had 8 GiB, so one cell reached its reserve of free space and refused input.

```sh
bench/growth.sh ... --stages 10@0@10 --rebalances '' --end 290 --load '--scale 3.3333 --rate 100000 --garbage-gib 6' --faults 110,15,1 --slow-cell c5@140@0-4
```

From second 63, 6,000 clusters sent 3M actions/s. From second 110, a node was killed or paused every 15 s, eleven in all. From second 140, the leader of c5 had five of its eight CPUs. No operator acted.

| Alerts | p50 | p99 | Latest |
|---|---|---|---|
| Before the first fault, by 10 s interval | 63 to 75 ms | 0.24 to 0.53 s | 2.0 s |
| All at full load | 66 ms | **3.7 s** | 21 s |
| The cell with the limited leader | 51 ms | 2.3 s | 13 s |
| c2 and c4, which had the most clusters and two faults each | 112 and 82 ms | **7.0 and 8.5 s** | 21 s |
| The other seven cells | 53 to 90 ms | **1.4 to 2.8 s** | 20 s |

**The target of 250 ms was missed, and so was promise 3.** The earlier run had a p99 of 50 s, with a different schedule. Of the 30 generators, 26 verified every verdict, alert and recorded status, for 633M actions.
The other four were still verifying 140 s after the load, when the machines were given back. They had reported no mismatch. Each had last been refused by a node of c2 that was restarted at second 245, so they probably waited for its history.

- **The limited leader was not the problem.** It needed fewer than five CPUs, and its cell was not above the others. The host made a harder case by itself: it took 36% of the time of one node of c2, which led for 85 s.
- **The tail is not separated by cell.** Every cell has its peaks in the same intervals, also c5, which had no fault. Seven generators were at times over 5 s late, and a generator sends to all ten cells.
  It stops generating while one cluster's window is full, so one slow cell delays its other clusters. Real agents are independent. The figures of the healthy cells are therefore upper bounds, and the generator needs a queue for each cluster before this run can show more.
- **Balancing did too little.** It moved 27 clusters off c3 and c4, none after second 140, and none off c2, whose p50 was 1 s for 40 s. The logs do not say why.
- **A node that was down for 5 s downloaded 1.9 GB of checkpoint,** for 39 s, from a leader that was already short of CPU.

[Later runs](faults-at-full-load.md) took up these points.
