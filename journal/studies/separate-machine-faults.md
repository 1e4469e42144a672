# Faults on separate machines

This entry has three parts: the check of release 0.1.0, that of [the rewritten core](#the-rewritten-core), and at the end that of [lazy history and the ledger outside the Go heap](#lazy-history-and-the-ledger-outside-the-go-heap).

## Problem

The [first runs on separate machines](../fault-suite.md) used nodes with 4 vCPUs that were 70 to 85% busy. They left two misses: a p99
of 198 to 610 ms during a catch-up, against a limit of 100, and one alert 3.09 s late after a power loss. These runs repeat the faults
on nodes with 8 vCPUs. They and the [review](#review-of-the-changes-to-the-suite) were done by a model that wrote none of the product's code.

**Result on [d2011fc](#runs-on-d2011fc), the latest commit run here:** promises 1, 2, 4 and 5 held in all four histories, and so did the p99 of 3 s. Through the faults of one node
the latest alert took 700 ms, against a limit of 1,500. A node that had missed 40 million actions or more was ready in 11.1 to 15.9 s, against 20.
**The 100 ms during a catch-up, which the checker counts under promise 3, is still missed in 1 of 4 cases**, with 110 ms.

**Result on the earlier [f716e8f](#runs-on-f716e8f):** promises 1, 2, 4 and 5 held in all four histories. Through the faults of one node
the latest alert took 625 ms, against a limit of 1,500. A node that had missed 39 million actions or more was ready in 7.6 to 14.2 s, against 20.
**The 100 ms during a catch-up is missed in 1 of 4 cases**, with 113 ms.

**Result on the earlier c20810f:** apart from that same limit, no history broke a promise. Through the faults of one node the latest alert took 871 ms, and the 3.09 s did not
recur, so its cause stays unknown. **The 100 ms during a catch-up is missed in 4 of 8 cases**, with 100 to 132 ms.

[Experiments between f716e8f and d2011fc](../catch-up-latency.md) look for the causes of those misses.

## Method

A cell of 3 and a cell of 5 ran side by side under the reference fleet at 30,000 actions/s, with TLS, a token and signed webhooks.
Each node and each recorder (`verifycell record`) had its own virtual machine with 8 vCPUs (AMD EPYC) and 32 GiB. The round trip was 3 ms,
the least that this network offers, with 1 ms of jitter and 0.1% loss each way, for clients too. Traffic went through tunnels
that use the nodes' own cores, and the machines' speed varies. An uncapped sync takes under 1 ms.

Latency runs from an action's due time until every healthy node and a failover client have delivered its alert. The limits are the suite's.
Before the runs on d2011fc, `verifycell check` could not require `unchecked` from only some nodes, so an uncommitted program passed the fault times to the same
`history.Check` and `history.MeasureLatency`. Faults followed a fixed timetable, where the suite waits for a healthy cell. Times are in ms unless marked.

Two machines lost 30 to 70% of their CPU time to the hypervisor (`st` in `vmstat`). Both were replaced before the runs on c20810f,
and none after those began. The remaining nodes averaged 2 to 7%.

## Runs on d2011fc

Both programs were built from 9b8c132, which has the product code of d2011fc. The committed `verifycell check` computed every latency and status figure.
Four cells recorded one history each, and none was repeated or discarded. No machine was replaced, and no node logged an error or a panic.

| History | Nodes | Actions | Alerts, all received by the webhook | Repeated pushes, same key | Status replies | Result |
|---|---|---|---|---|---|---|
| Fixed and random faults, loss of quorum | 3 | 40,581,613 | 147,010 | 49 | 35,292 | Passes |
| | 5 | 40,557,206 | 146,899 | 176 | 59,443 | Passes |
| Catch-up, power cut | 3 | 47,273,399 | 172,676 | 0 | 8,298 | **Misses the 100 ms once** |
| | 5 | 47,315,953 | 172,833 | 0 | 15,978 | Passes |

Steal time was at most 1% under a busy loop before the runs. Under the load, each machine averaged 1 to 9%, except for one node of five, with 16% during the random faults.
So the busy loop does not predict it.

### Fixed and random faults

Ten minutes of fixed faults hit the control leader, a shard leader and, for kills, pauses and power losses, the last node too. Then each cell had 29 random faults in
10.8 minutes, one at a time. Seed 21020, drawn for this run, shuffled 13 kinds repeatedly and chose the nodes. The limit of 1,500 applied to every fault of one node, capped disks included.
Over the random faults, p50/p99/maximum were 38/177/572 with 3 nodes and 47/178/680 with 5. In the 55 s before the first fixed fault, p50/p99 were 33/52 and 43/66.

Cells show the worst p99/maximum in the 10 s around a fault, and in parentheses a higher maximum before the next fault.

| Fault | Count: fixed, random | Fixed, 3 nodes | 5 nodes | Random, 3 nodes | 5 nodes |
|---|---|---|---|---|---|
| Kill | 3, 2 | 295/374 | 376/408 | 335/411 | 366/495 |
| SIGTERM and restart | 0, 2 | | | 68/86 (275) | 138/168 |
| Kill and empty disk | 0, 3 | | | 350/429 | 306/421 (499) |
| Pause of 2 s | 3, 2 | 335/415 | 345/413 | 345/416 | 371/420 |
| Pause of 30 s | 3, 3 | 310/384 | 284/382 (700) | 320/397 | 304/429 |
| Power loss, three without connection resets | 4, 4 | 332/480 | 519/566 | 332/405 | 319/400 |
| Symmetric partition, three also from the clients | 3, 4 | 412/501 | 436/538 | 424/538 | 382/521 (584) |
| One-way partition, half in each direction | 4, 4 | 466/549 | 505/589 | 466/572 | 493/564 |
| Disk capped for 8 s, at 20 IOPS or 1 MiB/s | 2, 5 | 61/80 (81) | 616/664 | 70/169 | 586/680 |
| Power loss of two, 0.6 s apart | 1, 0 | | 363/417 | | |
| Partition of two from the other three | 1, 0 | | 452/569 | | |

| Loss of quorum | Last `current` (limit 1,500), 3 nodes | 5 nodes |
|---|---|---|
| One node partitioned from its peers (worst of 12) | 968 | 1,026 |
| Two nodes partitioned from the other three | | 908 |
| Every node partitioned | 902 | 944 |
| Majority paused | 1,235 | 1,342 |
| Majority killed | 1,261 | 1,247 |

These count from the request to inject the fault, which took 0.1 s for a partition and 0.5 s otherwise.

### Catch-up and power cut on d2011fc

The last node was down for 40 million actions: a backlog of 36 million, and the steady load. The p99 is the worse of the two windows.

| | 3 nodes | 5 nodes |
|---|---|---|
| p50/p99 with no fault, 42 s before the first kill | 43/70 | 42/63 |
| Old disk: ready, p99, maximum | 12.1 s, **110**, 215 | 14.9 s, 85, 130 |
| Empty disk: ready, p99, maximum | 11.1 s, 77, 114 | 15.9 s, 79, 190 |
| p50/p99 with no fault, 33 s before the power cut | 48/72 | 40/62 |
| Latest alert through the two kills | 406 | 356 |
| Power cut of the whole cell: first alert for a later action | 11.1 s | 6.3 s |

The download of the 434 to 442 MB checkpoint took 7.3 to 11.1 s. The processes started 1.4 to 1.6 s after the request for the power cut, and were ready 4.3 to 9.7 s later.
The 11.1 s is the slowest such restart so far; it has no limit.

The miss is in the window until 5 s after `/readyz`. The 10 s around the start had 88. These coincided with it, which does not prove a cause:

- The p99 was already 103 in the 10 s before the node started, with two nodes of three up.
- One of those two nodes had 12% of steal time in the window, and 17% around the slowest alert.
- That alert was due 1.5 s after the node was ready and 1.5 s before it took over a log. It was sent after 1 ms and acknowledged after about 189.
- The recorder was collecting garbage at that time, for 1.8 s. `verifycell` does not force a collection before a catch-up, as the suite and the
  [16 passing cases](../catch-up-latency.md#series-3-all-changes) of the experiments did. What the p99 would be without it was not measured.

## Runs on f716e8f

Each cell recorded two histories, on new machines, and none was repeated or discarded. Under a busy loop before each history, no machine lost more
than 2% of its CPU time, so none was replaced. During the histories they averaged 1 to 8%. No node logged an error or a panic.

| History | Nodes | Actions | Alerts, all received by the webhook | Repeated pushes, same key | Status replies | Result |
|---|---|---|---|---|---|---|
| Random faults, loss of quorum | 3 | 18,744,601 | 66,163 | 195 | 15,772 | Passes |
| | 5 | 18,770,836 | 66,288 | 60 | 26,951 | Passes |
| Catch-up, power cut | 3 | 45,210,447 | 163,962 | 0 | 6,633 | **Misses the 100 ms once** |
| | 5 | 45,184,481 | 163,872 | 0 | 13,025 | Passes |

### Random faults and loss of quorum

Each cell had 23 faults in 8 minutes, one at a time. Seed 616 gave the order and the nodes of a fixed list of 22, and one more power loss
filled the remaining time. The limit of 1,500 applied to every alert, capped disks included. Over the whole 8 minutes, p50/p99/maximum were 38/226/586
with 3 nodes and 40/174/625 with 5. In the 25 s before the first fault, p50/p99 were 54/85 and 52/83.

Cells show the worst p99/maximum in the 10 s around a fault, and in parentheses a higher maximum before the next fault.

| Fault | Count | 3 nodes | 5 nodes |
|---|---|---|---|
| Kill | 3 | 369/400 | 257/410 |
| Kill and empty disk | 2 | 351/405 | 298/393 (458) |
| Pause of 2 s | 2 | 252/374 | 241/412 |
| Pause of 30 s | 2 | 376/428 | 219/388 |
| Power loss, one without connection resets | 5 | 355/476 | 357/480 |
| Symmetric partition, one also from the clients | 3 | 440/511 | 480/543 |
| One-way partition, two in each direction | 4 | 448/586 | 529/625 |
| Disk capped for 8 s, at 20 IOPS or 1 MiB/s | 2 | 92/118 | 75/101 (108) |

| Loss of quorum | Last `current` (limit 1,500), 3 and 5 nodes | Every node current after the repair |
|---|---|---|
| One node partitioned from its peers (worst of 6) | 952, 969 | 1.4 s, 1.4 s |
| Every node partitioned | 956, 1,004 | 1.6 s, 1.4 s |
| Majority paused | 1,234, 1,240 | 2.6 s, 1.6 s |
| Majority killed | 1,222, 1,213 | 4.9 s, 7.3 s |

These count from the request to inject or repair the fault, which took 0.1 s for a partition and 0.4 to 0.6 s otherwise.

### Catch-up and power cut

The [procedure](#catch-up-on-earlier-commits) is that of c20810f, with packet loss throughout. The p99 is the worse of the two windows.

| | 3 nodes | 5 nodes |
|---|---|---|
| p50/p99 with no fault, 33 s before the first kill | 36/56 | 59/91 |
| Old disk: ready, p99, maximum | 9.1 s, **113**, 297 | 14.2 s, 85, 127 |
| Empty disk: ready, p99, maximum | 7.6 s, 74, 262 | 11.3 s, 61, 85 |
| p50/p99 with no fault, 28 s before the power cut | 34/55 | 40/62 |
| Latest alert through the two kills | 379 | 384 |
| Power cut of the whole cell: first alert for a later action | 4.7 s | 6.1 s |

The download of the 425 to 432 MB checkpoint took 4.8 to 10.5 s. The processes started 1.1 to 1.3 s after the request for the power cut,
and were ready 3.4 to 6.9 s later.

The miss is in both windows: 102 in the 10 s around the start, and 113 until 5 s after `/readyz`. The recorder was not collecting garbage.
Alerts took over 100 ms at four times. The logs show what coincided with them, which does not prove a cause.

| Due after the node's start | Slowest alert | At that time |
|---|---|---|
| 0.3 to 2.3 s | 149 | Both healthy nodes were writing a checkpoint of over 425 MB. |
| 5.3 to 6.3 s | 101 | The download was ending. |
| 9.3 to 10.3 s | 135 | The node had just become ready. |
| 12.7 s | 297, of which about 270 passed before the acknowledgement | The node had taken over the leadership of a log 0.6 s earlier. |

## Catch-up on earlier commits

The node was killed, missed about 39 million actions, and returned with its old disk and then with an empty one. Both were repeated
without packet loss, from a copy of the old disk. The p99 is that of the other nodes, from 2 s before the start until 5 s after `/readyz`.
For c20810f it is the worse of that and the 10 s around the start. Each history has 47 million actions.

| | a348083, 3 nodes | 5 nodes | c20810f, 3 nodes | 5 nodes |
|---|---|---|---|---|
| **0.1% loss:** p50/p99 with no fault | 40/81 | 69/115 | 53/83 | 65/100 |
| Old disk: ready, p99 | 15.6 s, **141** | 12.4 s, **175** | 10.7 s, **100** | 15.6 s, **118** |
| Empty disk: ready, p99 | 14.0 s, **102** | 13.7 s, **121** | 17.1 s, 82 | 14.1 s, 79 |
| **No loss:** p50/p99 with no fault | 43/61 | 52/79 | 44/64 | 53/76 |
| Old disk: ready, p99 | 10.5 s, 75 | 11.5 s, 75 | 12.1 s, **102** | 12.4 s, 85 |
| Empty disk: ready, p99 | 11.4 s, 80 | 11.6 s, 85 | 10.1 s, 83 | 9.4 s, **132** |

Bold figures miss the limit. The 20 s is met. On c20810f the download of the 430 to 450 MB checkpoint took 7.4 to 13.2 s with loss, and 5.6 to 8.3 s without.

| Miss on c20810f | What the history and the logs show |
|---|---|
| 100 and 102, 3 nodes | A garbage collection of the recorder began at the slowest alert, whose action was sent 134 and 119 ms late. What the p99 would be without it was not measured. |
| 118, 5 nodes | The p99 was 118 already in the 2 s before the node started, and 100 with no fault. |
| 132, 5 nodes | 104 requests took 100 to 129 ms. The slowest alert was due during the download. No log explains it, and the recorder was not collecting. |

The run on c20810f ended with a power cut of the whole cell, which was restarted at once. The first alert for a later action
arrived 10.3 s (3 nodes) and 8.1 s (5 nodes) after the cut, of which about 1.5 s passed before the processes started. Every node was ready 6.0 to 9.2 s after its start.

### Packet loss and the hedge delay

On a348083 the tail came from packet loss, and not from the catch-up. With loss, 10 to 12 requests a second took over 100 ms, and with no
loss and no fault none did. In most 2 s periods the slowest took 180 to 190 ms: the client's hedge delay of 150 ms plus one normal request.
We inferred, without a packet capture, that the lost packet waited for TCP's retransmission timeout of 200 ms.
The [client](../client.md) now hedges after 40 ms.

Each run below had 20 s with no fault, then a 2 s pause and a kill of the control leader. Cells show the p99 with no fault, the
requests over 100 ms in that time, and the latest alert through the two faults. Within each group only the client differs.

| Nodes | Client | 3 nodes | 5 nodes |
|---|---|---|---|
| bbc35a9 | 150 ms | 78, 242, 422 | 434, 11,417, 644 (a) |
| | 40 ms, prototype | 72, 2, 435 | 507, 2,211, 549 (a) |
| e11da9c | 40 ms | 111, 76, 509 (b) | 93, 153, 465 |
| | 150 ms | 134, 413, 489 (b) | 94, 291, 463 |
| | 40 ms | 97, 212, 525 (b) | 81, 11, 432 |

One node lost 30 to 70% (a) or about 30% (b) of its CPU time. A first run of the prototype recorded nothing, because the recorder started before the cell.
The shorter delay gave fewer slow requests in every comparison, and no hedge storm. The runs are too few and too noisy to quantify its gain in p99.

## Fixed faults on c20810f

One history of 22 minutes for each cell covers this section and the next: 40 million actions, 145,000 alerts, and 34,000 or 60,000 status
replies. The webhook got every alert, and 55 or 86 pushes were repeats under the same key.

Cells show p99/maximum in the 10 s around the fault. No alert was later than that until every node was current again. The figures
are for the preferred control leader, a shard leader and the last node, in that order. Every node leads a log, so there is no pure follower.

| Fault | Limit | 3 nodes | 5 nodes |
|---|---|---|---|
| Kill | 1,500 | 324/394, 356/408, 293/386 | 689/871, 337/414, 250/365 |
| Pause of 2 s | 1,500 | 334/387, 394/462, 236/370 | 344/382, 273/377, 219/362 |
| Pause of 30 s | 1,500 | 270/408, 309/403, 246/375 | 309/395, 252/399, 205/375 |
| Power loss | 1,500 | 230/388, 308/365, 180/362 | 380/441, 331/379, 190/334 |
| Power loss that resets no connection | 1,500 | 306/401 | 309/433 |
| Power loss of two, 0.6 s apart | p99 3,000 | | 341/419 |
| Partition from the peers | 1,500 | 379/494, 437/545 | 329/430, 453/489 |
| Partition from peers and clients | 1,500 | 472/523 | 351/398 |
| Outbound partition | 1,500 | 439/582, 551/672 | 628/668, 317/409 |
| Inbound partition | 1,500 | 573/645, 617/698 | 494/570, 582/621 |
| Disk capped at 20 IOPS | p99 3,000 | 64/80 | 85/114 |
| Disk of a shard leader capped at 1 MiB/s | p99 3,000 | 68/75 | 555/631 |

Each capped node began to hand over its logs within 0.7 s.

| Loss of quorum | Last `current` (limit 1,500), 3 and 5 nodes | Every node current after the repair |
|---|---|---|
| One node partitioned from its peers (worst of 9, random faults included) | 941, 906 | 1.6 s, 1.6 s |
| Every node partitioned | 906, 961 | 1.4 s, 1.5 s |
| Majority paused | 1,220, 1,265 | 1.0 s, 0.9 s |
| Majority killed | 1,273, 1,389 | 6.1 s, 9.7 s |

The last two rows count from the request to inject the fault, which was 0.4 to 0.5 s before the last signal.

## Random faults on c20810f

24 faults for each cell in 10 minutes, one at a time, with the kind and the node drawn from seed 1. Over the whole 10 minutes,
p50/p99/maximum were 40/149/546 with 3 nodes and 45/148/573 with 5. Cells show the worst p99/maximum in the 10 s around a fault, and in
parentheses a higher maximum until 5 s after every node was current.

| Fault | Count | 3 nodes | 5 nodes |
|---|---|---|---|
| Kill | 2 | 311/421 | 336/399 |
| SIGTERM and restart | 2 | 62/88 | 87/109 (119) |
| Kill and empty disk | 1 | 383/445 | 283/396 |
| Pause of 30 s | 3 | 306/378 | 275/392 (441) |
| Power loss, four without connection resets | 5 | 382/511 | 403/474 |
| Symmetric partition, four also from the clients | 5 | 372/434 | 352/446 |
| One-way partition | 2 | 474/546 | 451/573 |
| Capped disk | 4 | 420/527 | 100/517 (543) |

At the end each node had 1.2 to 1.3 GiB resident, and 1.5 to 2.3 GiB on disk. The one node that was never restarted peaked at 1.5 GiB.

Flapping partitions, hung and full disks, flipped bits, clock jumps, stalled shards, alert storms, overload, open gaps, rolling restarts, membership
changes and backups were not run on separate machines.

## Review of the changes to the suite

The limits in `main_test.go` are unchanged since the suite's first commit.

| Change | As strict? | Why |
|---|---|---|
| The recorder collects its garbage before a measurement, and then at `GOGC=400` (f07584c) | Yes | The nodes' collector is untouched. Latency counts from the due time, so a stall of the recorder can only add to it. |
| That collection runs during the wait, not before it (10aa813) | Yes | It restores the earlier timing, and a collection that overruns can only add latency. |
| 0.5 s more before the next fault (8d895e3) | Yes | No window is shorter. The next one starts 2 s before its fault, so it covers the margin. |
| The next fault waits for the readers (c8b9ab9) | Yes, for the maximum and the 10 s window | The window until the cell is healthy gets longer, which can only raise its maximum but can lower its p99. |
| A replacement is added before the dead node is removed (c8b9ab9) | Stricter | That is the documented order. Every remaining member must now deliver in time, where one was exempt. |
| A slow drain of a gap no longer ends the scenario (2da8385) | Yes | The same 120 s still fails it. |
| Alerts of a restored backup may differ in `seq` and `raised_at` (c8b9ab9, 3655122) | **Slightly weaker** | The exemption is meant for uncommitted alerts, but also covers those committed between the start of the command and its checkpoint. Content, count and uniqueness are still checked, and the restore of an idle cell is still exact. |
| A status may list a lost window while the chain passes it (3ff5877) | **Slightly weaker** than it could be | The product is right: the window is lost for good once its snapshot is next, and listing it errs towards `unchecked`. Wrong bounds, a missing window and one in a `current` cluster still fail. But the check accepts it from the snapshot's first part, where the last would be exact. |

The forced collection postpones the next one by only about 27 s, and further ones follow every 30 to 60 s. One of them delayed an alert
by 449 ms, a second before a fault. The recorder's heap reached 13 GB during the backlog, and 15 GB during the final check.

### Coverage of the promises

The history checker covers each of the five promises. [Guarantees](../../docs/concepts/guarantees.md) claimed a latency limit in every
scenario, and left out promises that other pages make. It now names the test of each, and these limits of the checker:

| Promise | Checked by |
|---|---|
| The values of `reason` and `unchecked_up_to_version` | Unit tests only. A history records only that both are present. |
| A verdict after two gap timeouts; late actions; expired windows and cursors; a snapshot overtakes nothing; a panic affects one cluster | Tests of their packages, not histories |
| The evidence in an alert | A history requires only that it is the same on every node. Its rules are compared with the ground truth. |
| Signatures of webhooks; pushes of incidents | Not histories. The recorder accepts both unchecked, and counts only the keys of alerts. |
| [Retention](../../docs/reference/retention.md) by age and size, the same on every node; 410 for expired data | Tests of `internal/verdict`. No history reaches a retention limit. |
| [Lowering a vote floor](../../docs/internals/replication.md#starting); `plimsoll recover`; a cell forms only with all its nodes | Tests of `internal/replica`. No scenario runs the override, and a history shows only whether data or progress was lost. |
| [Feature versions](../../docs/guides/upgrading.md); refusing an unreadable format | Package tests and `test/compatibility`. No history mixes releases. |
| Gaps and lost windows; overload; full disks; membership; backups | Histories on one machine only |
| Moves between cells, and the fleet's status | `test/cells` |
| Time until a push arrives; latency after a loss of quorum or an overload; a reader that stays on the failed node | Nothing promises a limit. The suite requires only progress. |

## The rewritten core

The core, recovery, moves, incidents and migration were rewritten after release 0.1.0. A model that wrote none of that code listed the promises, extended the
checker, reviewed the changes to the suite, and recorded these histories.

### Promises that no history checked

| Promise | Check | Broken build that it detects |
|---|---|---|
| Each distinct breach pages once, and resolves only on evidence | A further source over-commits three new nodes a second, twice each, and repairs nine in ten later. The webhook must get one opening for each, and the resolution only after the repair was sent. Each incident of the fleet needs a cause in the ground truth, and one key. | `ResolutionWithoutEvidence` |
| No stale or short list looks complete | A list of alerts, verdicts, incidents or findings must include what any feed or status had shown before the request. A status that calls a cluster current must list every acknowledged cluster. | `UnconfirmedLists`; also release 0.1.0 itself, with no fault, in the upgrade below |
| A write of the configuration never applies late | One writer sends numbered writes to random nodes, half of them with a revision, and abandons each after 500 ms. No node may serve an older write than one that was acknowledged or read before. | `LateConfiguration` |

The first idea was to derive the pages from the simulator's ground truth. That knows each verdict but not when a condition ends, and at 120 alerts a second
most breaches join a storm, so the checker would have had to repeat the grouping logic. A source whose breaches each have their own node and actor needs none of it.
So the grouping of storms and the delays of warnings are checked only by `internal/alerting/incident` and the simulation.

The first version of the key check failed `BackupAndRestore`, on the documented `:restored-TIME` keys. Only scenarios that restore a backup now allow them.

### Review of the suite since release 0.1.0

| Change | Judgement |
|---|---|
| Limits, durations and seeds | Unchanged |
| The workload became `gpu-cloud` | **Reverted.** The limits were fixed for `reference`, and in `gpu-cloud` a third of the actions are of other kinds. Three further scenarios run it. `simulate --preset reference --scale 0.1 --seed 1 --bugs all=0.0004` gives the same 249,861 actions as release 0.1.0, times aside. |
| The roles became leader, successor and follower | As strict: the leader now has every log. In a cell of three every node is still hit. |
| `StalledShard` stalls one log instead of two in turn | It follows from a cluster having one log. `TestShardPause` adds a pause of a tenant shard. |
| The webhook may receive `quorum_lost` and `quorum_restored` | Stricter: the node's status must confirm each within 2 s, and `LostDiskWithLaggingPeers` requires one. |
| The broken builds patch the new code | The same five defects and expected errors |
| Every scenario fails on a digest mismatch | Stricter |

### Faults found

- `config apply` waited a minute when its first node was paused. The request is now hedged, which its compare-and-set allows.
- Only a benchmark would have shown a quadratic ledger. `TestNoInputHasQuadraticCost` has four inputs that take 1 to 7 s, and over a minute each on release 0.1.0.
- Fixed later, by listing the clusters of the local log and checkpoint until a pipeline runs: a node that is killed within milliseconds of its cell's very first result, and restarts without quorum, lists no cluster until quorum returns.
  It cannot yet tell whether release 0.1.0 wrote its log. It reports no quorum, and `status --exit-code` gives 3.

### Histories

Three nodes and the recorder each had a virtual machine with 8 vCPUs, about 2 ms apart with no injected loss, on hosts that steal CPU time. The load was 30,000 actions/s, with TLS, a token
and signed webhooks. No history was repeated or discarded. Times are in ms unless marked.

**Fixed faults, reference fleet, `--operator`**. 14,810,575 actions, 54,369 alerts, 36,947 incidents, 1,493 known breaches, 30,048 lists and 2,441 writes of the configuration.
This history is incomplete. Two machines delayed each command by 22 s, so faults overlapped, and the last one, a power cut of the cell, broke the final read of all verdicts.
Every other safety check passed. Eight pushes were repeats under the same key.

| Fault | p99/maximum |
|---|---|
| None | 92/136 |
| Kill of the leader; of a follower | 747/807; 287/361 |
| Pause and then power loss of the leader | 502/587 |
| Partition of the leader, also from the clients | 761/1,079 |
| One-way partitions of the leader | 530/723, 650/831 |
| Empty disk on the leader | 376/438 |
| Pause of a second node while that one refilled | 2,640/**2,786** on two nodes. That was a double fault, and the failover feed had the same alert after 457. |
| One node dead, and SIGTERM and a reboot of each other node | First new alert 1.6 and 2.8 s after the signal |
| One node dead, and a power loss of a second | The cell waited, and both nodes paged. First new alert 2.2 s after the dead node's start. |
| Loss of quorum | Last `current` after at most 961 |

**Upgrade, reference fleet**. Every node of release 0.1.0 was killed after a minute of load, and started with the new build. 9,401,827 actions, 31,039 alerts, no repeated push,
and no promise broken. Before the upgrade, release 0.1.0 twice served a short list of alerts.

| Event | Result |
|---|---|
| Upgrade | The migration took 12 to 14 s. First new alert 14.9 s after the kill. |
| One node dead, and SIGTERM and a reboot of each other node | First new alert 1.2 and 1.4 s after the signal |
| Power cut of the cell | First new alert after 5.8 s |
| No fault, p50/p99 | 36/62 before the upgrade, and 28/51 after it |

**Random faults, `gpu-cloud` fleet, `--operator`** (a8665ed). 18 faults of one node in 7 minutes: pauses of 3 and 15 s, power losses, reboots, empty disks and partitions. 16,626,865 actions, 138,271 alerts,
46,903 incidents, 1,697 known breaches, 44,155 lists and 3,545 writes of the configuration, 381 of them failed or abandoned. No promise was broken, and 54 pushes were repeats under the same key.
Over the faults, p50/p99/maximum were 29/225/867, and without one 22/58/92. The last `current` in a partition came after 810. A node's peak memory was 1.8 GiB.

In the first history the median was about 150 while the leader was away, which looked like a fault of the successor. Here it stayed at 30.
One of the two remaining machines had logged slow writes in that run, and was replaced after it.

**Faults of several nodes, reference fleet, `--operator`.** 9,259,503 actions, 32,270 alerts, 19,216 incidents, 866 known breaches, 16,763 lists and 1,229 writes of the configuration.
No promise was broken, and 3 pushes were repeats under the same key.

| Fault | Result |
|---|---|
| Power cut of the cell; the same while one node refilled an empty disk; kill of every node | First new alert after 3.9, 6.7 and 4.8 s |
| Every node partitioned for 66 s | Last `current` after 717. Each node paged after a minute. First new alert 1.8 s after the repair. |
| Majority paused | Last `current` after 609 |
| One node dead, and a power loss of a second | Both remaining nodes paged. First new alert 1.4 s after the dead node's start. |

**Random faults after the last change of the product, reference fleet, `--operator`** (425974b). 25 faults of one node in 10.4 minutes, 23 drawn at random and two chosen: kills, pauses, power losses, reboots, empty disks and partitions.
21,116,017 actions, 79,318 alerts, 54,586 incidents, 2,205 known breaches, 52,128 lists and 4,185 writes of the configuration, 461 of them failed or abandoned.
**No promise was broken.** Over the faults, p50/p99/maximum were 30/99/552, against a limit of 1,500. The last `current` in a partition came after 803, and 41 pushes were repeats under the same key.

These runs cover no cell of five, no slow disk, no packet loss and no catch-up over 36 million actions.

## Lazy history and the ledger outside the Go heap

Since f33961b, a node became ready before it has its history, ledgers left the Go heap, decoded blocks are reused, budgets replaced reservations, and followers commit the control log.
Own rules, own counters, fleet limits and the audit stream are new. A model that wrote none of that code read it, reviewed the changes to the tests, and recorded a history on ee5dd2e.

### Review of the code

| Fault found | Fix |
|---|---|
| One audit report with the time `9999-12-31T23:59:59-01:00` was committed. In UTC that year has no JSON encoding, so encoding the incidents panicked, which every node does at each checkpoint. A zone of `+24:00` panicked in the handler. | 400 for a time that cannot be encoded |
| Once 1,024 newer writes were known, a late write across tenants was dropped as a repeat, and never paged. That included writes that an exception permits, so a busy operator could hide another tenant's write. | Permitted writes are not remembered, and the time up to which a write counts as a repeat is kept for each tenant. |

One imprecision remains. The cells of a fleet are asked for their usage one after another, so a cluster that completes a move in between is in neither answer, and one `plimsoll limits` can read `within`.
The hold time keeps that from ending an incident. This follows from the code, and was not reproduced.

| Suspicion that did not hold | How it was checked |
|---|---|
| The ledger keeps a string of a decoded block. Evidence copies only what aliases the ledger's own heap. | The ledger's tests, the model tests and the conformance cases passed with an overlay in which `Ledger.Apply` decodes its actions from a block, and overwrites that afterwards. Snapshots are never in reused memory. |
| CEL turns the error of a hidden field into a value, or reads a field that the memo's key lacks | `TestExemptionsAndEncodedInputsAgreeWithEvaluation`, on 39 conditions with optionals, presence tests, literals and loops |
| A panic frees a ledger's heap while a shard still runs | Read only: every path that starts a shard defers the wait for it. |
| A returning node keeps sealed entries from before `recover --accept-data-loss`, whose alert numbers were used again | Read only: its peers refuse it until its directory is empty. |
| Digests are sealed again at each load although one was rewritten | Read only: a late digest goes to the chain's state, never into a stored block. |

### Review of the tests

| Change | Judgement |
|---|---|
| `TestCatchUp` applied its 20 s to readiness, which no longer includes the history | **Weaker, restored.** The limit applies to `serving` too. That took 10.5 to 16.2 s on one virtual machine, and 22.4 to 23.7 s on others, which is a miss. |
| `injectFault` waits for `serving` | Needed, since the next disk may be replaced only then. But the fetch could end after the window of the latency limit: **restored**. |
| The simulation delayed no task of the new worker for pipelined clusters | **Weaker, restored.** 200 further seeds pass with the delay. |
| The simulation accepts a refusal from a node that lacks history, and replaces the next disk only after `serving` | As strict: a refusal by a `serving` node fails it, and the end requires `serving` and every verdict. Old batches are now resent. |
| `checkIncidents` accepts the incident of the joined rule | As strict for the new grouping: only if the alert violates that rule on each of the same nodes |
| `TestWrongClocksChangeNoVerdict` fails any minority at once | Stricter |
| Three of four writes of the configuration name a revision, instead of half | As strict: a write without one now expects the first revision, and stays as a write that must be refused. `TestNodeThatMissedAChangeRefusesWritesWithoutARevision` went with its mechanism, and the test of a request that waited for a paused node expects 409. |
| `gap_memory_test.go` replaces the test that input behind a gap is refused | As strict: the same bound on the ledgers and the same admissions, now with three gaps, and without a lost window |
| The test of faults of a real control plane accepts over-commits of CPU | As strict: they must be exactly those in etcd's history, and each run causes one. At a snapshot that ends a lost window, an alert must be confirmed but is not required. |
| The recorder digests each node's alert line instead of its decoded form | Stricter |
| `TestDamagedCheckpointOfAPeerIsNotInstalled` damages a follower | Stricter: that is the first source now, and the download must fail. |
| Other limits, durations, workloads and seeds | Unchanged |

### Promises

| Promise | Check in the history |
|---|---|
| [1](../../docs/concepts/guarantees.md): each acknowledged action has exactly one verdict | Every node serves every verdict at the end, although each had its disk emptied. Verdicts read during the faults equal the final ones. |
| 2: verdicts follow version order | Each verdict and each alert's rules equal the simulator's ground truth. |
| 2: a write of the configuration never applies late | No node serves a refused write, or an older one than was acknowledged or read before. |
| 3: p99 under 3 s with a majority, and no alert later than 1.5 s through a fault of one node | From the due time until the failover feed and the feeds of two nodes have the alert |
| 4: no false `current` or `clear`, also while a node lacks history | Each status and window against what was acknowledged. No `current` from 1.5 s after a loss of quorum. |
| 4: a list is complete or fails | Lists of alerts, verdicts, incidents and findings against what was shown before the request |
| 5: alerts are durable and never repeated | All feeds are identical, with each violation once. The webhook gets each key, and no other. |
| 5: each breach pages once, and resolves only on evidence | One opening for each known breach, and its resolution after the repair |
| Own rules and counters, fleet limits, the audit stream, moves, gaps, retention, and the page for a lost quorum | **Not in this history.** Only their own tests and the fault suite check them. |

### History

Three nodes and the recorder each had a virtual machine with 6 vCPUs, and the nodes lost 1 to 6% of their CPU time to steal. The reference fleet sent 30,000 actions/s for 16 minutes,
with TLS, a token, signed webhooks and `--operator`. This is the only history of ee5dd2e, and its limits were written down before it was checked. Times are in ms unless marked.

It has 30,423,013 actions, 115,833 alerts, 80,119 incidents, 3,256 known breaches, 83,577 lists and 6,572 writes of the configuration, of which 1,563 were refused and 315 failed or were abandoned.
**No safety promise was broken**, no digest differed, and 22 pushes were repeats under the same key. **One latency limit was exceeded**, in a fault of two nodes.

The first 9.8 minutes of faults had 23 of one node, drawn at random: 4 kills, 5 pauses of 2 or 12 s, 4 power losses, 4 empty disks, and 6 partitions between the nodes, 2 of them one-way. The others were chosen.

| Fault | p50/p99/maximum, or result |
|---|---|
| None, at the start; at the end | 19/37/75; 23/44/111 |
| The 23 random faults | 20/49/189. On 425974b, with other machines and another draw, it was 30/99/552. |
| Kill of the leader while a node with an empty disk was `repairing` | 22/2,334/**2,951**, against 1,500 |
| Power cut of the cell while a node with an empty disk was `repairing` | First new alert after 4.4 s. That node was `serving` 6.5 s after its start. |
| Every node partitioned for 8 s | First new alert 0.9 s after the repair |
| The leader's disk limited to 50 operations/s for 12 s | 22/42/59 |
| 5% of the leader's packets lost for 15 s | 20/39/62 |
| Last `current` in the 7 partitions and a pause of the majority | After 846 to 1,188, with up to 500 of injection |
| The last three timed starts with an empty disk, at 16 to 22 million actions | Ready after 2.9 to 3.4 s, and `serving` after 5.4 to 7.1 s |

The alert that took 2,951 reached the first node's feed and the failover feed after 26. With the leader dead, the second feed was that of the `repairing` node, and it delivered the alert just when that node had fetched its history.
Its reader resumed at a `seq` from before the copied checkpoint, so by the [documented rule](../../docs/reference/retention.md#history-after-a-catch-up) it got 503 until then. That is inferred from the node's log, since the history keeps no failed read.
Promise 3 excludes a reader that stays on a failed node, so the limit was stricter than the promise. But it shows a cost of lazy history: a ready node may be unable to resume a feed for as long as its fetch takes, which grows with the history.
The fetch starts with the digests, and fills each span from its oldest key. Fetching the newest alerts first would bound the wait, and was not tried.

This run covers no cell of five, no partition from the clients and no catch-up over 36 million actions.
