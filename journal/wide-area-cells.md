# Timeouts between distant nodes

## Problem

With 80 ms between nodes, 1% loss and 3,000 actions/s, the p99 from commit to page was 10 s, and up to 25 s after the leader was killed. The election timeout of 90 ms is about one such round trip.
An election takes three, and TCP needs one or two to repair a lost packet, so candidates interrupted each other, and each loss looked like a failure.

The limit is two commits of one round trip each, one more to reach the leader and one for a loss: about 0.35 s. A failover adds a timeout and three round trips.

## Options

| Option | Steady p99 | After a leader kill |
|---|---|---|
| Release 0.2.0 | 10.0 to 10.7 s | 2.2, 21.5, 25.0 s |
| The same with `--election-timeout=900ms` | 0.6 s | 3.0, 3.4 s |
| **Timeouts from measured round trips** | 0.68, 0.77, 0.69, 0.90 s | 1.3, **6.5**, 1.4, 1.3 s |

Three nodes ran in a network namespace, behind a relay that delays and drops their IP packets, with a jitter of 20 ms and an MTU of 1,500. The first two rows are from earlier runs of the same script.

The flag lengthens the tick, and with it the heartbeats and every other timer. Heartbeats already echo the peer's tick, so the measurement needs no new message. The tick stays 15 ms. The election timeout, the time between
candidates and the threshold of a stall follow five times the round trip within which a node reaches a majority. That is the shortest of the last 3 to 6 s, because a mean would take a busy node for a distant one
and slow its failover. Below about 30 ms nothing changes.

A connection's timeout of 500 ms grows by five times the duration of its dial. That change was not measured by itself.

## What remains

One failover of four took 6.7 s. The machine was then heavily loaded, and its logs were not kept. A simulation has since shown [three causes of such delays](bugs/slow-failover-between-distant-nodes.md).
A cell that has not yet exchanged heartbeats starts with the default timeouts. A link above 300 ms still counts as impaired.
