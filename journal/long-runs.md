# Why memory grew with uptime

## Problem

At [ten times the fleet](ten-times-the-fleet.md#twenty-minutes-after-the-redesigns), 300,000 actions/s for 20 minutes, a node grew from 3.4 to 5.1 GiB, and its p99 rose. No profile had been taken.
The target is 100 ms in 4 GiB, with the last five minutes within 10% of the second five.

## What grew

One node at 57484ef7, with a heap profile, `smaps` and the metrics every minute. The machine had a load average of 100 to 200, so the run reached 90% of its rate, its latency means nothing, and
its backlogs enlarged the pooled buffers. It was stopped after nine minutes, when the generator had 55 GiB.

| MiB at minute | 1 | 3 | 5 | 7 | 9 |
|---|---|---|---|---|---|
| Resident | 3,663 | 4,555 | 4,708 | 5,034 | 5,100 |
| Ledgers, as counted | 3,083 | 3,083 | 3,084 | 3,084 | 3,084 |
| Their pool | 2,614 | 2,642 | 2,672 | 2,692 | 2,700 |
| Live Go heap | 457 | 735 | 775 | 899 | 916 |
| Of that: incidents | 30 | 121 | 163 | 204 | 232 |
| Buffers of `encoding/json` | 0 | 66 | 104 | 95 | 76 |
| Rankings of counters | 4 | 12 | 19 | 34 | 38 |
| Decoded blocks, in flight and pooled | 52 | 50 | 99 | 106 | 142 |
| The collector's goal | 1,059 | 1,212 | 1,784 | 2,173 | 1,775 |

The simulated fleet does not grow. The live heap grew by 460 MiB, and the process by three times that. The verdict store, Pebble and the version maps stayed at about 55, 70 and 20 MiB.

| Cause | Mechanism | Change |
|---|---|---|
| The collector's headroom | From 128 clusters on, a heap got [four times its scannable bytes](many-clusters.md). Each byte of an incident or of a decoded block so took five. | The factor is what keeps the scans below 160 MiB/s, and still at most four. |
| Incidents | The injected bugs raise 350 alerts a second. An incident stays for 5 minutes after its last alert, and a timer for 10. | None. This is the load's own state, and it ends. |
| Pooled JSON buffers | A checkpoint encoded each cluster's incidents as one value, and then all snapshots as one. `encoding/json` keeps such a buffer for as long as anything is encoded, and each checkpoint enlarged another. | Records are encoded singly, and snapshots are streamed. |
| Copies of the incidents | A checkpoint kept its copy of every cluster until the last was encoded. | Each is released once it is encoded. |
| Rankings | A scope that had alerted once kept its cache for a whole scan's worth of updates. | A sixteenth of that, until a later alert reads it. |

## Where it ends

Hours do not fit into a run, so two loops ran the engine in virtual time, at a tenth of the reference fleet and rate. Multiply by 100 for ten times the fleet.

| Minute | 0 | 5 | 10 | 20 | 30 | 60 | 120 |
|---|---|---|---|---|---|---|---|
| Heaps of the ledgers, with a checkpoint each minute, MiB | 28.0 | | 28.6 | 28.8 | 28.9 | 28.9 | 29.0 |
| Incidents and timers as the tracker counts them, MiB | 0 | 2.8 | 5.1 | 6.9 | 6.8 | | 6.8 at 145 |
| The same in a heap profile, without the resolved ones, MiB | | 1.8 | 2.9 | 3.9 | 4.2 | 4.1 | |
| Rankings before the change, KiB | | 287 | 485 | 665 | 699 | | |
| After it | | 73 | 72 | 85 | 87 | | |

The ledgers gain 3%, as lists and size classes reach their high-water marks. So fragmentation, the earlier suspect, is small. Incidents are level after 15 minutes. A large cell has fewer than this table
suggests, because from 5,000 open incidents on, breaches join storms.

Two things still follow the history, within bounds. The index of the log takes about 20 MiB for each GiB of retained small entries. The retention's segments list every epoch, and their number grows with the logarithm of the store's size.

## What the changes gain

Three nodes of 8 cores on a quiet machine, at ten times the fleet for 45 s, with four times the bugs so that incidents build up sooner. Every verdict was verified. The runs alternated, and differ in the headroom and the rankings.
Both builds stream their checkpoints.

| | p99, ms | Peak of the leader, MiB | Of the followers | Collections of the leader |
|---|---|---|---|---|
| Before | 119, 81, 80 | 3,985, 3,860, 3,891 | 3,824 to 3,887 | 24 to 27 |
| After | 106, 77, 81 | 3,923, 3,819, 3,829 | 3,606 to 3,823 | 30 to 31 |

The first pair had 10 to 12 s of stolen CPU time. The smaller headroom costs no latency that shows. It saves little this early, because the leader's headroom is still that of two seconds of its allocations.
It was not timed with 10,000 clusters or in a storm. A node that allocates 640 MiB/s keeps the whole factor.

## The tail

The pacing of 600 sources makes the median 39 ms, and the p99 about 72 ms. Marking takes 40 to 93 ms, every 2 to 4 s. The 7% of the alerts that meet the leader's marking had a p99 of 90 to 235 ms, and the others one of 71 to 101.
No alert waited for a checkpoint in a way that shows: the p99 during the leader's was 69 to 118 ms. So the tail follows the time of marking, and with it the incidents.

## Three nodes for 18 minutes

One run of the changed code, with `--history-size 1Mi`, on a machine with a load average of 125 to 450. **The generator got so little CPU time that it sent 103M of the 330M actions that were due**: about 55,000 a second
for ten minutes, and 230,000 in the last. It was stopped before its verification, and its latency means nothing.

| Minute | 1 | 5 | 9 | 13 | 16 | 18 |
|---|---|---|---|---|---|---|
| Highest resident memory of the three nodes, MiB | 3,513 | 3,536 | 3,629 | 3,700 | 3,760 | 3,933 |
| Open incidents | 6,219 | 13,401 | 16,987 | 22,044 | 24,822 | 25,588 |

On the first node the last five minutes were 7% above the second five, while the rate rose. The peaks were 4,411, 4,160 and 4,156 MiB, so **4 GiB is missed**.

## What stands in the way

- The ledgers take 2.7 GiB, and a node's Go heap has about 400 MiB without incidents. Incidents add about 300, and the headroom is at least half of the sum. That is 3.8 GiB before any backlog or checkpoint.
- A timer whose condition has ended keeps a whole record of over 2 KiB for ten minutes, and a checkpoint copies every record for the seconds of its encoding.
- The verdict store still encodes its state as one JSON value, whose buffer is pooled.
- Twenty minutes at the full rate, on a quiet machine, are not measured. So the p99 with all incidents built up is not known.
