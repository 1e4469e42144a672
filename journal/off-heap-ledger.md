# The ledger outside the Go heap

## Problem

At ten times the fleet a node had a live heap of 4.7 to 4.9 GB in 11M objects. Marking it took 0.5 to 1.1 s every 4 to 7 s, which was the p99, and the collector's headroom
made it 7.3 to 8.0 GiB resident. A heap profile of a whole node at twice the fleet gave the order of work:

| | MB of 1,054 | Share of the objects |
|---|---|---|
| Identities of pods and claims | 265 | |
| Placements | 144 | |
| Exposure index and definitions | About 150 | Over 70% |
| Devices, counters and entries | About 130 | |
| Hash indexes; pod lists | 59; 57 | |
| The log's cache; the chains; Pebble | 66; 43; 40 | |

So the bytes were in pointer-free pages already, and the marking was in the small remainder. Both had to go.

## Options

| Option | Verdict |
|---|---|
| Only the pointer-free pages in mapped memory | An earlier prototype. It removes the headroom for them, but none of the marking. |
| Everything pointer-free, with 32-bit handles | The most compact, but every access needs its table, and the exposure index would be written again. |
| **Ordinary pointers within one heap for each ledger** | The collector ignores a pointer that leaves its arenas, and never sees those inside. The algorithms stay as they were. The danger is a pointer into the Go heap, or out of a freed one. Chosen. |
| One allocator for the process | Freeing a cluster would be a walk of its state, and a missed free a leak for good. |
| `modernc.org/memory` | Not tried. It has power-of-two size classes and no huge pages. |
| Size classes with pages of their own | A mean ledger has 5 MB, and the pod lists of its nodes grow through the classes together. A TLSF allocator merges what they leave. |

The same allocator runs twice: a pool cuts 2 MiB pages into chunks for all ledgers, and each ledger cuts its chunks.

## What makes it safe

- **A free waits** for the end of the batch, and for every frozen view. Within a batch the code behaves as it did under the collector, so no algorithm had to be checked for the order of its reads and frees.
- **The heap has holders:** the ledger and each view. Each gives up its hold explicitly, or else when it is collected. A forgotten `Close` costs time, not memory.
- **Evidence is copied at one place**, and not by each view.
- **A reflective walk** checks under `invariants` that the state reaches exactly the allocations, that reference counts are exact, and that no output points into a heap. It runs in every model
  test and simulation, paid for by the allocations since the last walk. It found one stale string, in a buffer of the named counters, and nothing else.
- Under the race detector the regions are in the Go heap, since it watches no other memory.
- Regions are never unmapped, and the allocator's links are integers. A write barrier reads a slot's old contents, and must never find there what looks like a pointer into the Go heap.

## What each step gained

`BenchmarkReferenceFleet`, everything included. A node's pool is 7 to 8% smaller than this, since the benchmark's initial state is one batch, whose frees wait.

| Step | Bytes for each live object |
|---|---|
| Before | 292, all in the Go heap |
| Off the heap, with interned strings. By themselves: UIDs in 17 bytes −19; three characters of a name in two bytes −7; a 4-byte record prefix and alignment −12; an index at a load of 60 to 75% −8; 6-byte pod slots −9. These shares are computed from the layout. | 222, of which 3 in the Go heap |
| Allocations from 2 KiB get their own chunk | 215 |
| One record for each pod, and a device's counters only if it has some (−4) | 196 |

Forty minutes of the reference load's churn, at a tenth of its size and with a checkpoint every 100 s, left it at 196 to 197, so fragmentation does not grow.

On three nodes at ten times the fleet, the first step alone took the live Go heap to 0.5 GB, marking to 80 to 170 ms, and resident memory to 4.0 to 4.3 GiB.

What remains of the 196: pods and claims 84, their index 12, the pod lists of nodes and tenants 10, entries and listings 15, devices, counters, nodes and pools 21, namespaces, policies and the
exposure index 35, free space 14, and 5 others. One large cluster, which has few namespaces for its size, takes 166. The aim of 130 to 170 for the fleet is **missed**.

## One record for each pod

The router now writes the placement, which was the tenant ledger's. That moves work to the serial stage, but saves an allocation, a page table and a free list for each action,
and an unchanged `bind` sends no message. A changed one replaces the whole record, and moves its listings.

**Interned requests were not built.** Packed, three requests take 11 bytes. A reference takes 4, and adds a dependent cache miss in two stages and a count to each bind and unbind.

## The time of an alert storm

An alert lists every tenant on its counter and keeps a condition, neither of which release 0.1.0 did. These are seconds of a profile of 1.2M actions, one in ten a violation, on a loaded machine:

| Change | Before | After |
|---|---|---|
| Conditions enter the sorted tree only when read, or beyond 1,024 | 0.41 | Under 0.1 |
| A ranking keeps its tenants in name order, and their names are in the Go heap: sorting, copying and listing them | 1.07 | 0.40, and 0.3 more in the ranking |
| **Failed:** scanning a node's pods for each alert, with prefetching, instead of caching a ranking | 1.25 | 1.46. Alerts recur on the same nodes. |
| **Replaced:** sorting the names by an integer prefix | 0.66 | 0.47 |

**The aim, no slower than release 0.1.0, is missed.** On an idle VM a storm costs 5.7 to 6.7 µs an action against 3.2 to 3.5, so these changes gained nothing that shows there. Of the 5.2 s by which a profile of 1.8M actions
exceeds 0.1.0's, about 3 are the tenants: 0.9 to collect them in a scan, 1.0 to keep them as pods come and go, and 1.2 to list, sort and copy them. The router is 1.1 more.
The lever that remains is to list a counter's tenants once for a condition, and not in each alert, which changes the API.

Snapshots met the aim, except for an attach, which takes up to a sixth longer. Their lookups and removals now go through prefetch windows. A republish of 2,000 devices went from 131 to 205 µs in alternated runs, and that was not profiled.

## Wrong guesses

- That the first write to a page is cheap. In a virtual machine a huge page takes milliseconds, and the write was the allocator's, under the pool's mutex. Pages are now populated ahead, outside it.
- That `CountBytes` and `CountFindings` are free because they take constant time. With a few actions in each step they read about a hundred cold cache lines, 8% of the evaluation. Both are cached.
- That a checkpoint's records may come in map order, since a load does not depend on it. The size of the compressed file does, and with it the times of a simulation. The marks are now sorted.
