# Failover and needless elections

## Problem

With the leader paused for 3 s, the latest alert took 131, 350 and once 1,594 ms, where 1.5 s is promised and 200 ms is the target. And the 90 ms election timeout
caused elections without a failure: two in 15 minutes at the reference load, and one every few seconds at ten times the fleet.
[Latency](latency.md#the-second-round) describes the machines. Every run verified every verdict.

## Looking for the 1,594 ms

The logs of that run were not kept. Its notes say that the two remaining nodes had a second election 2.1 s after the first.

| Guess | Test | Latest alert, or commit | Outcome |
|---|---|---|---|
| It is frequent | The old build, 8 pauses of 3 s | 146 to 206 ms | Not reproduced |
| A short silence of a second node starts the election backoff, whose limit of 16 times 90 ms is suspiciously near | Simulated replicas, 1,000 schedules: the leader paused, and then a second node paused, cut off or on a hung disk for 60 to 200 ms | At most 243 ms beyond the second fault. Two schedules took 570 ms, in which the old leader resumed while its successor could not send. | Wrong |
| The same, on machines | The old build, 5 pauses, each with a pause of a second node for 200 ms after 2.1 s | 252 to 334 ms; the new build 238 to 382 | Wrong |
| **The client's hedge budget is spent** | The old build, 4 pauses, each 60 ms after a pause of 45 ms | **463, 464, 469 and 505 ms**; the new build 144, 157, 152 and 151 | **A cause** |

A client reached a new leader only through a hedge. Any delay of 20 ms spends its four hedges, each batch spent two, and the next comes after 500 ms. That explains the run of 350 ms.
A hedge that fails, or finds no leader, is not refunded, so each further disturbance adds up to 500 ms. Three such waits and an election give 1.6 s, but **I did not reproduce that figure**.
The other explanation is that a second machine was silent for that long, which no cell of three can mask.

## What changed

| Change | Options that were dropped | Gain by itself |
|---|---|---|
| A client with a late batch asks the other nodes to report their election, and then resends at once | A larger budget collapsed [ten times the fleet](ten-times-the-fleet.md). Polling for the leader would be 60,000 frames a second from 600 clients. | 463 to 505 ms became 144 to 157. Without an earlier delay there is none: 146 to 206 against 144 to 192 ms. |
| A node calls itself the leader at its election, and not at its next tick, up to 100 ms later | | Only measured with the above |
| A feed that breaks is replaced while the other goes on. Before, both were closed. | | Not measured |
| A node that refuses a candidate for its shorter log campaigns at once | | 30 ms in that case, in simulation |
| Any message of the leader counts as its heartbeat | | Not measured |
| A leader that has stalled does not get its groups back for two minutes | Never moving a healthy leader. The groups would then need another rule to meet on one node. | One change of leader for each stall, instead of two |
| The timeout is 1.5 times the second longest stall of two minutes, up to 450 ms | A longer default misses 200 ms for everyone. The longest stall would let one delay slow the next failover. The followers' silences would let a sick follower do so. | In simulation, no election in 10 stalls of 200 ms, after the first four |

Of a failover's 150 ms, the timeout takes 90 to 105, the election about 12, and the work that has queued meanwhile the rest. A 75 ms timeout was not tried: while a cell takes its initial state
at full CPU, leaders stall for 60 to 120 ms.

With the leader paused for 120 ms every 4 s for 40 s, the old build changed its leader 9 times and the new one once. The latest alert was 154 and 153 ms, so **a needless election costs no more than the stall that caused it**.

Two corrections followed. The first version counted a silence in a node's first 0.2 s, while its connections opened. And two stalls during a bulk load kept the timeout at 135 to 180 ms for two minutes,
so a raised timeout now ends after four times the mean interval of the stalls.

The fault suite then found a third fault. On a saturated machine a stall of 110 ms left both good nodes unhealthy for 2 s, so the node that was catching up won the election by its name, and led for 3.9 s.
Alerts took 2.5 s. Heartbeats now also say whether a node has caught up, which decides the order of the candidates and a handover when nobody is healthy.

A run of ten cells at ten times the fleet found a fourth. A leader with 35% steal time called itself unhealthy, and tried 13 times to hand over its action logs. Raft gives a transfer one election timeout to replicate the last entry,
and that node never managed it. Alerts took up to 85 s. An unhealthy leader now repeats its transfer without taking a further entry, and steps down after 750 ms. Stepping down at once was my first version, but its entries in flight would keep the followers from electing another node. That is tested in simulation only. A longer wait after each failed return of a preferred node was not built.

## The cause of the needless elections

I had assumed garbage collection and stolen CPU time. Then nodes began to log each stall, and a long run on three 4-core machines had three elections in its first 24 minutes.
Each began within 20 ms of the end of the leader's checkpoint, after a stall of 105 to 255 ms, and there was none in the first seven minutes.

That is when the log reaches `--history-size` and is first truncated. Truncation copied the index of all retained entries, about 100 MB, on the loop. The index is now a list of chunks, and nothing copies it.
Short runs could not show this. That run was stopped after 28 minutes, without verification.

With that change, an hour of the reference load on the same machines had **no election**. The leader stalled 11 times, for 60 to 105 ms, and the timeout never grew. That build lacked the last three changes above.
All 108M verdicts were verified. Four cores leave the leader little room beside its tunnel: with `--failover --garbage-gib 4` and a generator of 4 vCPUs, the p50 was 23 ms, the p99 92 ms and the latest alert 272 ms.
Six of the 360 intervals had an alert later than 200 ms. I did not separate the generator's share of that.
