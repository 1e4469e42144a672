# The hedges of 10,000 agents

## The problem

Once the [generator](load-generator.md) let 10,000 agents know all three nodes, their p99 was 2,230 ms, against 250 to 423 ms when they knew only the leader
([the table](where-the-time-goes.md#the-table-after-release-030-at-57484ef7)). The target is 100 ms. Three things in the client add work just when the leader is behind:

- Each client may hedge four batches at once and two a second, after 20 ms. For 10,000 clients that is 40,000 at once, more than a second of the whole load.
  A follower forwards the copy to the same leader. Two lost hedges make a client close its stream to the leader and probe it.
- A node with many clusters holds heartbeats back for up to 400 ms, behind the actions. The clients took that for a failure, and hedged them.
- Every reply set the batch interval. A follower, which gets only hedges, asks for none, so a hedge that won ended the leader's pacing.

## The change

A hedge waits for at least two of the batch intervals that the leader asks for, so 100 ms in a cell that paces at its limit, and 20 ms as before in one that does not pace.
Heartbeats to a healthy leader are hedged after 450 ms. A follower's interval counts only while no healthy leader is known.

The cost: in a paced cell, a paused leader or a lost packet is noticed up to 80 ms later. A killed leader resets its connections, and is left at once. Agents of release 0.3.0 keep their behaviour.

## Attempts

2,000 agents at 5,000 actions/s for 10 s, against 57484ef7, on a machine with a load average of 170. Seeds 1 to 3, alternated, all verified. The frames include those that open the streams.

| Client | Acknowledged frames on all nodes | p99, ms |
|---|---|---|
| Before | 99,000, 97,000, 99,000 | 577, 1,241, 637 |
| After | 70,000, 73,000, 72,000 | 897, 143, 184 |

The full load, 10,000 agents at 100,000 actions/s for 15 s on three 8-core nodes, ran only on a host that withheld much CPU time. One run each, with seed 21 and the same server.
The stolen time differs more than the variants do, so **these runs show neither a gain nor a loss**. All that ended were verified.

| Client | Heartbeats | Stolen CPU time, s | The generator's delay at p99, ms | p99, s |
|---|---|---|---|---|
| Before | Together | | | Did not end within 90 s |
| Before | Spread | 38 | 79 | 14.1 |
| After | Together | 118 | 219 | 15.2 |
| After | Spread | 228 | 162 | 23.4 |
| After, with the leader killed | Together | 173 | 398 | 24.3 |
| Not kept: a hedge after six intervals | Together | 51 | 116 | 8.6 |
| Not kept: readers post to the loop, and never run it | Spread | 58 | 104 | 13.7 |

## What stands in the way

**The target is not met, and on such a host this load breaks the promised 3 s.** Once the leader is behind, it stays behind for the rest of the load, and no request is refused.
Actions then wait for admission, and for evaluation although the steps take under one core, which suggests gaps from batches that overtake each other on different nodes.
Being behind also adds work: in one such profile, listing the open gaps was a tenth of the loop, and the reviewer's status of the unchecked clusters took 0.3 cores.

Without any hedge, the p99 was already 203 to 283 ms ([10,000 clusters](many-clusters.md#what-still-stands-in-the-way-1)): the leader's collections, and 16 µs of its loop for each of 37,000 requests a second.
A profile of one node found no large item in the streams themselves besides their system calls. The pacing alone takes 50 of the 100 ms.

## Failed: pacing by the latency of a node that is behind

[This patch](studies/pacing-by-latency.patch) let the batch interval follow the mean latency of the acknowledgements, up to 250 ms. That should have reduced both the batches and the hedges just when the leader is behind.
It alternated with 84b8c6cf on a quiet host, with seeds 31 to 33, and every run was verified. It shows no gain, so it was not kept.

| p99, ms | 84b8c6cf | With the patch |
|---|---|---|
| `many-agents` | 1,379, 475, 371 | 448, 519, 487 |
| `many-agents-kill` | 2,018, 1,840, 2,867 | 4,393, 1,591, 2,436 |

The leader's loop took 0.90 to 0.96 of a core with both, so a backlog drains slowly. On a host that withheld 0.25 to 0.44 cores it was saturated, and the p99 was 9.7 s, and 8.6 s with the kill (one run each, without the patch).
The profile of that loop is flat. Of 11.2 s, admission took 2.2, the log's flush with its acknowledgements 2.5, the completion of steps 2.3, rounds 1.2, and dispatch 1.1. The largest single function, a comparison of strings, took 0.6.
So what remains is to take work off that thread, by a second loop or by spreading the agents over the nodes.
