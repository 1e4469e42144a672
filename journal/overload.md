# Admission under overload

## The problem

The first version answered 429 as soon as too many actions waited for replication or evaluation. With a backlog of
6 million actions, three 4-core nodes checked 286,000 a second, were only 72% busy, and refused 11,000 requests each.

A refusal is not free here. A source has several requests in flight. When one is refused and the next is accepted, the
cluster has a gap, and what follows it waits and is spilled to disk until the retry arrives. The refused request may
also have been parsed already.

## Options

| Option | Result |
|---|---|
| Refuse at once | Below |
| Let requests wait in a bounded queue, in arrival order, before they are replicated (`ingest.Gate`) | Chosen |
| Raise the limit on committed, unevaluated actions | Not tried: those are acknowledged, so their wait counts against the promised latency |

`go run ./bench --backlog 4000000`, with 4 vCPUs for each node and for the generator, alternately. "At once" is the same
commit with `maxQueueDelay` set to 0. The other half of the 32-vCPU AMD EPYC machine ran a second cell, which was busier
during the "at once" runs, so the gain is somewhat overstated. Every verdict was checked.

| | Checked actions/s | CPU µs per action and node | Refused requests |
|---|---|---|---|
| Refuse at once | 323,000; 387,000; 413,000 | 9.4; 7.9; 7.9 | 11,672; 9,946; 10,501 |
| Wait up to 500 ms or 262,144 actions | 581,000; 744,000; 929,000 | 5.3; 4.5; 3.7 | 797; 48; 67 |

Peak memory fell too, from 1.4 to 1.3 GiB. Once the queue is full, the server refuses before it reads the body.

## Limits by count and by age

A limit on the count alone suits only one machine size: 524,288 actions are half a second of work on 4 fast cores and
several seconds on one slow core. A limit on age alone would stop admission during every election. So admission stops at
that count, or when at least 65,536 actions wait and the oldest has waited 300 ms.

## Twice the capacity, from senders that hedge and retry

### Problem

`bench --disturbance overload` adds a relay that posts mixed JSON batches every 2 ms, sends a copy to the next node after each 100 ms, retries every refusal, and keeps up to 1,024 batches open.
Twenty quiet clusters have their own agents. With 3,000 relayed clusters, 200,000 actions/s offered and 4 cores a node, the cell checked 48,000 a second, lost its quorum, and the quiet clusters had a p99 of 8.8 s.
Its logs took 244 bytes an action, and a batch took 13 requests. There were three causes:

1. Every limit was for one cluster, and 3,000 clusters were each within theirs.
2. Each node parsed, admitted and logged each batch.
3. Refusals reorder a sender, and actions behind a gap are spilled and read again. That took a fifth to a third of the CPU time.

The limit is the same code's throughput with batches in order and no copy. A copy that is only read costs about 0.1 µs an action, against 3 to 15 µs.

### Attempts

**The machine was shared and heavily loaded, and other changes made the event loop cheaper meanwhile.** Each figure is one run with every verdict verified, so only large differences mean something.

| Change, added to those above | Load | Checked actions/s |
|---|---|---|
| A window for all clusters, at most 512 uncommitted turns for a log, refusal by cluster, the leader's filter of identical blocks, and bodies held before parsing | 3,000 clusters at 200,000/s, 4 cores | 17,000 to 29,000 on a saturated disk and 51,000 on tmpfs: **no gain.** The copies still went through admission on the loop, where one commit then took 0.5 to 2 s. |
| A copy waits for its original, by the digest of the whole body | The same at 200,000/s and 400,000/s, 8 quiet cores | 102,000; 80,000 |
| The same | 60 clusters at 0.8M/s, 1.4M/s and 2.8M/s, 8 quiet cores | 716,000 (all); 312,000; **158,000.** The likely cause is that waiting bodies took the memory budget, so that parsing failed too. A batch took 34 requests. |
| Bodies wait unread, by the age of their first attempt. A prefix of 2 KiB identifies a copy. | 60 clusters at 1.6M/s, 4 cores | 400,000. The nodes took turns at being saturated, and so reordered the relay by seconds. |
| A node does not run ahead of the older bodies of its peers | The same | 613,000 |
| A full backlog admits the actions that committed ones wait for | The same | 659,000 |

The final build, with 4 cores a node and data on tmpfs, for 3 s of load. Release 0.2.0 ran alternately, twice. Its rows also lack the other changes that made many clusters cheaper.

| Load | Checked actions/s | p99 of the quiet clusters |
|---|---|---|
| 3,000 clusters, 450,000/s offered: release 0.2.0 | 44,000; 47,000 | 4.7 s; 6.2 s |
| The same, now | 219,000; 195,000 | 0.8 s; 1.2 s |
| 3,000 clusters, 230,000/s and 300,000/s offered | 154,000; 207,000 | 1.1 s; 1.0 s |
| 60 clusters, 800,000/s offered | 740,000 | 0.15 s |
| 60 clusters, 1.6M/s offered | 659,000; 633,000 | 0.5 s |

With 3,000 clusters, overload gives the best throughput that was seen, since steps grow. With 60 it gives 86 to 89% of the best seen, which misses the target of 90%.

Two simpler designs were rejected without a run. Refusing every body at once would keep replies faster than a hedge, but it reorders most. Refusing a copy at once starves a sender that takes the first reply and cancels the rest.

The leader's filter needs no new format: an entry commits only after the earlier entries of its term, so acknowledging it covers the original. It catches what the prefix cannot, which is streamed batches
and the other clusters of a request that one cluster's 429 has made its sender repeat. With 8 MiB for a log its table took a fifth of the leader's loop, in page faults and cache misses, so it has 1 MiB.

### What still stands in the way

- A sender whose open requests are more than 2.5 s of work gets refusals, and its retries arrive out of order. With 60 clusters, up to 300 MiB then waited behind gaps.
- Quiet clusters that share a large mixed batch with a load that saturates the whole node wait with it. Only requests below 16 KiB pass.
- A body without a `Content-Length` does not wait unread, and only the leader's filter finds its copies.

### Not changed

- **The backlog** is bound by CPU time, not by a wait: 2.6 to 2.8 µs an action on each node, before and after this work. 3M/s would take all of 8 cores.
- **The leader at the reference load** pays for 12,000 batches/s. 20 µs an action needs about a quarter of them, which would add 15 ms to every alert.
  A stream now reuses its payload buffers, moves its deadline once a second, and has a second goroutine only while it writes. Those changes were not timed by themselves.
