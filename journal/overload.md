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
