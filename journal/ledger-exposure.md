# Finding newly admitted tenants

## Problem

`network-exposed` asks whether any policy admits a tenant that it didn't before. Recomputing that for 20,000 policies and 5,000 namespaces is 100M selector
matches, and the target is 5 µs an action.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Count matching namespaces for each (selector, tenant) | `NotIn`, `DoesNotExist` and `{}` match nearly everything. Memory is selectors times tenants, and each new broad selector visits every namespace. |
| List each selector under one required label | Negative selectors have none, so every relabel visits them all. |
| List each selector under every label that it mentions | A relabel to `environment=prod` visits the thousands of selectors that also require some other team. |
| A bitmap of namespaces for each label | Fast, but still linear in namespaces, and it says nothing about which selectors a relabel affects. |
| **Keep both lists, take the shorter for each change, and store no matches** | Chosen |

- A selector that newly matches a tenant matches none of its present namespaces. So any one of them serves as a reference, and only selectors that mention a label in which
  the two differ are candidates. This covers new namespaces and negative selectors too. Only a tenant's first namespace visits all negative selectors, and most of those then do admit it.
- Each label lists its namespaces in sorted chunks, ordered by tenant. A new policy skips a whole tenant in one seek, and stops after six new tenants.
  The order is a fixed hash of the name, so the early stop gives the same evidence on every node.
- Equal selectors are shared. One that a full scan showed to match few tenants remembers them, which keeps a common `DoesNotExist` selector from scanning again.

One case stays linear in namespaces: the first use of a selector that requires no rare label and matches few tenants.

A snapshot is applied in steps, and a step can restore what an earlier one removed, as when a label moves between two namespaces of one tenant. So steps only mark policies,
and the marked ones are compared with the state before the snapshot.

## Measurements

`BenchmarkPolicyChurn/scale=1` (5,000 namespaces, 20,000 policies), three runs on a 32-vCPU AMD EPYC machine beside 13 other benchmark processes:

| Version | µs an action |
|---|---|
| Lists in Go maps keyed by strings, matching on strings | 7.64, 5.97, 5.61 |
| Labels interned to integers, small sets as slices | 6.20, 4.73, 4.80 |

The first version's profile was flat: 11% in selector matching, 17% in copying definitions, 14% in map lookups and 11% in the B-trees.

Three later changes, with the variants alternating in one process on a loaded machine (medians of 11 rounds):

| Version | Elapsed µs an action | CPU |
|---|---|---|
| Start | 7.42 | 7.51 |
| A direct-mapped cache instead of package `unique`, measured together with the changes in `ledger-speed.md` | 6.83 | 7.17 |
| Definitions copied field by field with shared strings, instead of encoded and decoded | 5.58 | 5.76 |
| Pointer-free chunks of 16-byte postings instead of `google/btree` | 4.82 | 5.71 |

The lists fell from 18% of the profile to 12%, and the ledger's memory by a fifth. What remains is cache misses in maps and selectors, which no pass prefetches.

A new tenant that opens 5,000 policies at once took 10.7 ms, because each violation allocated its text before the evidence bound discarded it.
Counting those beyond the bound instead took 1.8 ms (single runs on a loaded machine).
