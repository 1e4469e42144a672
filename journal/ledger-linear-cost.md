# Linear cost in the ledger, and what the conditions cost

## Problem

Several ordinary inputs were quadratic in release 0.1.0, and stalled every cluster of a cell for up to 30 s. A snapshot was merged in memory, so one of 6M pods ran a node out of memory at each start.
Naming every tenant of an over-committed counter, which alerts now do, would have added more such cases.

## Each cause

`BenchmarkScaling`, in µs for each unit of size. One run each, on a 32-vCPU machine with a load average of about 150. The same file was run against 0.1.0.

| Input | 0.1.0 at 5,000 | Now at 5,000 | Now at 50,000 | Change |
|---|---|---|---|---|
| A snapshot adds a tenant beside open policies | 997 | 1.4 | 2.0 | A selector lists the tenants that it gained in the action, instead of testing all |
| New tenants, each with an open policy | 464 | 212 | 197 | A new tenant is reported for 64 policies of a selector |
| Narrowing by a term | 399 | 4.2 | 6.1 | A selector that implies the previous one admits nobody new |
| Narrowing from a label that all have | 1,005 | 9.2 | 11.5 | Such a term cannot fail |
| Narrowing to a subset that only the data shows | 158 | 6.4 | 8.8 | The answer is kept until a namespace changes |
| Narrowing from `{}` | 3.8 | 6.9 | 12.0 | None: it was linear |
| A long `In` | 26 | 15 | 17 | A match searches the longer list from the shorter |
| Over-commits after dropping held devices | 602 | 42 | 42 | Republishes are indexed by counter, in a B-tree |
| Over-commits after repricing them | 416 | 34 | 36 | The same |
| Over-commits of distinct counters in one pool | 55 | 14 | 8.5 | A second scan of a scope ranks all its counters |
| Shrinking all counters of a pool | 1.2 | 5.6 | 5.1 | The same scan names their tenants, which 0.1.0 did not |
| Counters with units | 26 | 0.9 | 1.2 | One pass over the counters in use |
| 1,000 and 10,000 oversubscription entries | 42 | 0.8 | 0.8 | A counter caches its limit in force |
| Removing tenants with open policies | 2.9 | 13 | 16 | Now ends their conditions, which 0.1.0 did not track |
| Adopting running namespaces | | 31 | 29 | New |

The second row is quadratic in its answer: each new tenant is admitted by every open policy. Counting them needs the exceptions to be tested one by one, so the count was bounded instead. No verdict depends on it.

Ending `network-exposed` needs to know whether a policy still admits anyone. Each exposed policy keeps one admitted tenant as a witness. If that were the first in the search order, all open policies would share it,
and each relabel of that tenant would search for all of them again. So each search starts elsewhere. Policies that admit nobody cost nothing.

## Snapshots in parts

"Of an object that is listed twice, the last stands" and "in any order" need a pass over all parts before anything is applied. Staging the parts in a compact form would hold 60 to 100 bytes an object (an estimate);
the ledger instead reads parts again from the store, and holds a 128-bit fingerprint of each key. The fingerprints were first in a Go map, and 60% of an unchanged snapshot's time went to hashing and to its cache misses: 139 ms against 81 for 0.1.0.
With a flat table, alternating runs gave 154 and 191 ms against 121 and 157. A test holds the live heap within 25% of the ledger's size during a first snapshot, and its growth under 35% while a snapshot replaces every pod.

## Against release 0.1.0

CPU ns an action, three alternating runs each with `GOMAXPROCS=4`, at a load average of 15 to 35:

| Benchmark | 0.1.0 | Now |
|---|---|---|
| Reference fleet, 150 actions at a time | 3,235, 2,983, 2,348 | 3,070, 3,223, 3,106 |
| Reference fleet, 10,000 | 1,642, 1,542, 1,365 | 1,272, 1,806, 1,854 |
| Hot cluster, 4 shards | 2,269, 2,063, 2,103 | 1,927, 1,885, 2,321 |
| Policy churn | 5,128, 4,431, 4,433 | 5,135, 2,831, 4,244 |
| One violation in ten actions | 3,574, 3,184, 3,318 | 6,099, 4,497, 6,700 |

Safe actions differ by less than the noise. A pod or claim takes 322 bytes instead of 303: the masks, the traits of a pod and the cached limits.

**Violations are slower.** In the storm's profile, about a fifth of the time names the tenants of all holders (the scan, keeping it current, and sorting the names), and a tenth keeps the set of conditions.
The first version kept each counter's tenants sorted by name and took 5.2 µs an action. Keeping them by index, and changing a condition's status in place while no checkpoint reads it, gave 4.1 to 4.4 µs in single runs.
A new tenant that opens 5,000 policies with distinct selectors takes four to six times as long, because each violation now has a key. The small benchmarks of namespaces and policies are 1.3 to 1.7 times slower.

Ordering the policies of every large selector in a B-tree took 7% of the policy churn. The tree is now built only for a selector whose policies are all exposed.
