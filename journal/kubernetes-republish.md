# Kubernetes agent: the cost of a republish

## The problem

Since [incomplete pools are published](kubernetes-false-alerts.md#incomplete-pools), each commit of a slice merged its whole pool twice: once before the change and once after.
`BenchmarkRepublish` showed the quadratic cost: 2.5 to 2.8 s for 128 slices of 128 devices, during which the cluster's other commits wait.
A pool of one slice takes 0.3 ms, so linear cost would be about 40 ms.

## Options

| Option | Result |
|---|---|
| Publish a changed slice only once something is allocated from it | Not built. That revision's one action is the `allocate`, and the `put_pool` has to precede it. |
| A partial `put_pool` | Not built. Only this makes the bytes linear too, but it changes the action format and the ledger, and the merged pool has no size bound. |
| An index from every device name to its slices | Not built. It costs a map entry for each device, and would state the rules of precedence a second time. |
| Cache the previous inventory | Kept. I expected it to halve the time, and it saved about 27%. The merge no longer sizes its map in advance, so that it fails early in the 1.35 layout; that may be the difference. |
| **Merge only the affected slices, and patch the cached body** | Chosen. |

The affected slices are the changed one and those that are transitively connected to it by a device name or a counter set. No other slice's part of the body can change.
The same merge function runs on them before and after the commit. Comparing the two results decides whether there is an action, and replacing one with the other in a copy of the cached body gives it.

The whole pool is still merged when it becomes whole or incomplete, which is twice in a republish, and when its newest generation or the resolution of its set names changes.
So is a pool that had no usable inventory, or of which more than half is affected. A republish of a pool whose slices are all connected therefore stays quadratic.

## Measured

`go test ./internal/kube/mapping -run '^$' -bench Republish`, in ms. The builds ran alternately, three times each, on 3 of 32 vCPUs (AMD EPYC) with a load average of 11 to 16.

| Devices | Case | Before | Cache alone | Cache and patch |
|---|---|---|---|---|
| 256 | every cost changes | 0.74, 0.63, 0.75 | 0.59, 0.69, 0.61 | 0.78, 0.66, 0.73 |
| 2,048 | every cost changes | 34, 28, 31 | 25, 26, 22 | 11, 7.3, 10 |
| 16,384 | every cost changes | 2,500, 2,784, 2,599 | 1,950, 1,920, 1,891 | 186, 170, 173 |
| 16,384 | the same, with encoding | 2,741, 2,596, 2,756 | not run | 274, 279, 226 |
| 16,384 | only the generation changes | 2,585, 2,792, 2,394 | not run | 85, 80, 86 |
| 76,800 (oversized) | every cost changes | 2,723, 3,670, 3,350 | 1,491, 650, 857 | 1,181, 722, 725 |

An oversized pool is never patched. Besides the cache, its filter now copies no device that it drops, and omits slices that have nothing allocated. These were not measured apart.

The cache costs 88 bytes a device, 333 instead of 245, in each pool that has had a commit since the agent's last list.

## What remained

A slice that changes a cost still gives a `put_pool` of the whole pool. For 16,384 devices that is a copy of 1.2 MB and an encoding of 603 kB, 128 times: 77 MB for the cell in one republish.
Every commit also sorts the pool's slices, and that of an oversized pool scans its devices and the cluster's claims.

## After oversized pools were split instead of filtered

A pool of any size is now sent whole, in continued pieces. That made a republish of 76,800 devices take about 50 s, and one of 16,384 take 0.64 to 0.74 s.
Nearly half of the latter was `splitBodies`, which encoded the pool to learn its size, and again at each level of splitting. An arithmetic upper bound replaced that: 0.41 to 0.45 s for the smaller pool and 7.4 to 14 s for the larger, in three runs at a load average of 110 on 32 vCPUs. The builds did not alternate.

One commit is linear in the pool, so a republish in which every slice changes a device is still quadratic. The rest is five passes over the devices of about equal cost: the patch, the units, two comparisons and the bound.

| Option for a linear republish | Why it was not built |
|---|---|
| A `put_pool` that states only a difference | It is the right one. The ledger's owner, its inventory and UUID trackers and the reference model all take a whole inventory, and the mapper would have to build the whole body only for snapshots. |
| Keep the last inventory while a large pool is incomplete | The scheduler of 1.34 allocates from an incomplete pool, so that gives wrong verdicts there. It would be exact for kube-scheduler from 1.35. |
| Send the pool with the first allocation from it, in one transaction | Every allocation from a pool that stays incomplete would then cost the whole pool, and a fault of the slice itself would be reported at another version. |

## The partial put_pool

The first of those options is now built. A `put_pool` with `partial` lists the counters and devices of the affected slices, and names those that they no longer have.
The agent keeps no merged body up to date. It merges a whole pool for a snapshot, and when a generation begins or becomes whole, which is twice in a republish.

| Decision | Why |
|---|---|
| The action is a function of the two inventories, never of a cache | A standby that has just listed the cluster must send the same bytes. The property test compares the two at every commit. |
| An index from device names and UUIDs to slices, after all | Comparing the changed slice with each other one is a pass over the pool when their names interleave. Only a pool of over 256 devices has it, from its first change on. It selects slices, and states no precedence. |
| Counters are differential too | Sending them whole was simpler, but a pool of partitions has nearly as many counters as devices. |
| A partial body cannot drop a unit | The agent would have to know whether any other slice uses it. A whole pool that loses a name is sent whole, and an incomplete one keeps the unit until it is whole. |

`BenchmarkRepublishAndEncode`, in ms, alternately on 4 of 32 vCPUs at a load average of 33 to 52:

| Devices | Whole pools | Partial |
|---|---|---|
| 2,048 | 14, 13, 12 | 11, 11, 12 |
| 16,384 | 395, 443, 363 | 104, 109, 94 |
| 76,800 | 8,163, 9,280, 7,931 | 630, 775, 584 |

That is 6 to 10 µs a device, of which converting the slice takes about a fifth. What still grows faster is in the number of slices, which each commit sorts and scans. A pool whose slices are all connected, or whose driver renames a counter in each
slice without a new generation, is still sent whole at each commit.

## The actions are the same

When the cache was added, the old and the new mapper ran side by side on 20,000 random histories of 60 slice commits, and on 100 with an oversized pool and claims. Every body was identical.
`TestPatchedPoolEqualsPoolOfSnapshot` keeps that generator, and compares each patched body with a full merge. It fails if connections by device or by counter set are ignored, or if a unit that another slice uses is removed.

My first draft kept a unit if any slice had a capacity of that name. That is wrong for a device that a newer generation's counter set supersedes: it is in its slice but not in the body.
