# The cost of incidents

**Problem.** An alert took 35 µs in the tracker, inside the serial publisher, and a faulty release brings 20,000 a second. Four times a second the reviewer visited every member under the
publisher's mutex, and read the status of every cluster. At ten times the fleet, marking the members set the p99.

## Results

Three alternating runs on a shared 32-core AMD EPYC VM, with `GOMAXPROCS=6`, against commit 26cbf0a. `BenchmarkTick` has 10,000 clusters, 25,000 running delays and 300,000 members of storms.

| | Before | After | Change that it measures |
|---|---|---|---|
| A tick, ms | 43, 36, 38 | 0.56, 0.55, 0.71 | Summaries of the changed clusters, a heap of deadlines, the highest-time mark |
| `Freeze`, ms | 134, 156, 133 | 4.8, 4.0, 5.5 | A cluster is copied at its next change |
| A full collection, ms | 186, 155, 163 | 21, 18, 19 | Members without pointers, interned names |
| Heap objects; MiB | 3.25M; 462 | 0.34M; 180 | The same |
| An alert of `BenchmarkStorm/alert-storm`, µs | 37, 32, 33 | 21, 20, 19 | Details only where they are kept, shared lists of tenants, a set of tenants, indexes by digest and by origin. These were not measured apart. |

Remembering the lists of tenants that a result has merged, with fewer comparisons of scopes, then took `bad-release-largest` from 25, 26 and 27 µs to 24, 22 and 24. It skips 29% of the names.

The encoded state did not change. The old and the new code gave the same digest of their checkpoints, reviews and lists over a recorded storm.

## Choices

- **Members** are slots and one append-only text, so a frozen copy shares the text. Conditions and scopes are 128-bit digests with a secret seed. With 64 bits, a year of storms would have had about one chance in 300 of a collision.
- **Deadlines are by cluster, not by record.** A review still visits the records of a due cluster. So what the replicated state does depends on no cache, except the set of clusters with a muted incident, and the tests compare every summary with a scan after each step.
- **The reviewer** reads a partial status, and the full one every 1 to 5 s. Only the full one shows a cluster that the fleet marks as moving while its node calls it current, so that timer can start up to 5 s late.

## What still stands in the way

An alert should cost about 5 µs: a few lookups, and one copy of its text. It costs four to six times that, which is half of a core at 20,000 a second.

| Share of the profile | Cause |
|---|---|
| 35% in one large cluster | Each alert lists about 300 tenants, and each name is looked up in its incident. Only numbering the tenants in the result would avoid that. |
| 30% in small clusters | The details of the first 64 members are formatted again at each alert. Keeping the alert instead would bring its pointers back, and deferring it by a tick saves little, since few subjects recur within 250 ms. Neither was built. |

Incidents behind gaps can still exceed the memory limit. A limit on records must be the same on every node, and `--memory-limit` is not.
