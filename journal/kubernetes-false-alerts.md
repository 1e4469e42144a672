# Kubernetes agent: removing wrong verdicts

## The problem

The agent's manual listed faults that were found by reading and had never been seen in a run. Each was first reproduced by a test that passes commits through the mapping and the real ledger.

| Commits | Result before the fix |
|---|---|
| One of two slices lowers its costs or raises its limit, and the scheduler allocates from it | False `counter-overcommit`: 120Gi of 80Gi |
| The same, with raised costs | A real over-commit was `safe`. This direction was not documented. |
| A kubelet reports a grant before the release that freed the capacity | False `node-overcommit`: 12 of 8 |
| A former lease holder's snapshot commits after the takeover | False `dedicated-resource`; see [the lease](kubernetes-determinism.md#fencing) |
| A pool exceeds 4 MiB | The agent exited |

## Incomplete pools

The allocator of 1.34.3 (`k8s.io/dynamic-resource-allocation/structured`) checks `IsIncomplete` only for a request for all devices, and computes counters within one slice.
That of 1.35.0 skips an incomplete pool. So in the 1.34 layout a slice takes effect at its own commit, and in the 1.35 layout only with the whole pool.

| Option | Result |
|---|---|
| Publish only the newest generation's slices | Not built. It drops the devices of every slice that is still waiting for its update. |
| The agent merges into the last whole inventory | Not built. A successor lacks that inventory, so a takeover during any republish would need a snapshot. |
| A partial `put_pool` that the ledger merges | Not built. Its actions are smaller, but the merged pool has no size bound, and every evaluator has to implement it. |
| **Each device and counter set from the newest stored slice that defines it** | Chosen. It is a function of the store. |

An incomplete pool gives an action only if it defines something anew, so a missing slice alone drops nothing. The recorded trace still gives its 43 violations at the same versions,
now with 1,041 `put_pool` actions instead of 960. The routine test, whose driver restart used to give 0 to 2 `unknown-device` warnings, gave none in one run.
A live test confirms that kube-scheduler 1.34.3 allocates from the one new slice, and that this raises no alert.

**A part of it needs history after all.** In 1.34 two slices may each define a counter set of one name, which then has to be qualified by the slice's name. One slice alone does not show that.
If the driver restarts twice and creates its slices in another order, the held devices of both are frozen on the unqualified counter: a new false critical alert, which a test with three successive agents reproduced.
Always qualifying would lose every frozen charge of a dropped device at a restart, because slice names are generated. So the cursor carries a 64-bit Bloom filter of the names that were ever reused.

**Cost.** Each commit of a slice now merges the pool twice, so a republish is quadratic. `BenchmarkRepublish`, with every cost changed, on 4 vCPUs (AMD EPYC):

| Devices | First version, one run | Costs and sizes computed once for each slice, three runs |
|---|---|---|
| 256 | 1.8 ms | 1.0 to 1.2 ms |
| 2,048 | 109 ms | 36 to 39 ms |
| 16,384 | 10.3 s | 2.9 to 3.7 s |
| 76,800 (oversized) | not run | 6.7 to 6.8 s |

The two precomputations were not measured apart. Caching the previous inventory would halve the rest, and a partial `put_pool` would remove it.
[A later change](kubernetes-republish.md) merges only the affected slices.

## Reversed kubelet reports

In `pkg/kubelet` of 1.34.3, admission and resizing count the kubelet's own active pods, and `syncBatch` sends pending statuses in the order of a Go map, with a retry after a failure.
So a grant can commit before the release that it depends on, with no bound on the distance.

| Option | Why not |
|---|---|
| Charge a pending downsize early | A completed or evicted pod leaves no such trace before its report. |
| Withhold the grant until it fits | The release's revision has its own action, so the charge would stay too low and hide a scheduler's over-commit. |
| Wait for the release | A timer: it stalls the cluster's chain, and two agents would disagree. |
| Do not judge a kubelet's grant | A forged status or a kubelet bug would be `safe`. |
| The same rule at a lower severity | Incidents take their severity from the rule, and operators could not configure the two cases apart. |

At that commit the store cannot tell a reordering from a real fault. So the `bind` is marked `admitted` and charged exactly, and exceeding the limit with it is a warning of its own, `admission-overcommit`.
A scheduler decides from the store, so its over-commit stays critical. The price is that a real over-commit by a kubelet is a warning too, and so is one that a snapshot finds on a node with a resized or unscheduled pod.

## Oversized pools

Omitting the pool's claims would make them `safe`, lose their frozen charges and resolve their incidents. Splitting the pool has no stable key, because counter sets connect its devices.
Instead its `put_pool` lists only the allocated devices, any other allocation raises `unknown-device`, and a snapshot states the coverage gap.
Listing no device would have been simpler, but a held shareable device would then keep a stale capacity.

## Other wrong answers

| Effect | Cause | Fix |
|---|---|---|
| Missed or false `network-exposed` | An `ipBlock` was not compared again when a node joined or left. | That commit gives a snapshot if it changes any policy, because it can change several. |
| False `counter-overcommit` | Fractional charges of a counter that is named like a size were rounded up: twice `500m` of `1` was 2 of 1. `frameRate` counted as a size, because it contains `ram`. | Charges round down, and `ram` matches only as a word or in `vram`, `dram` and `sram`. |
| False `node-overcommit` in a snapshot | A pod that was resized before its first container status is charged at its spec. | Its `bind` is `admitted`. |
| Missed `quota-exceeded` | A tenant stayed unlimited after its only namespace without a quota was deleted. | The namespace's termination restates the quota. |
| Missed commits | A watch that ended between two events of one revision was resumed after both. | The next watch reads that revision again, and finds the second event. |
| `current` claimed too much | Quotas are checked only as a tenant's sum. | The coverage says so. |

After all these changes, one run of `BenchmarkCommitToAlert` on 4 vCPUs gave a p99 of 1.64 s through the API server and 59 ms through etcd. Earlier runs on 16 gave 1.64 to 1.66 s and 27 to 54 ms.

## A second reading of these changes

| Effect | Cause | Outcome |
|---|---|---|
| A missed `dedicated-resource`, reproduced by a test | Deleting the only labelled slice of a pool published it without its tenant, and without that slice's devices. | A deletion that leaves the pool incomplete does not change its tenant. The mapping's version is 3. |
| Two events of one revision could go unnoticed, found by reading | Concurrent watches compared and stored the newest event's revision in two steps, so a slower one could lower it. | It is raised by compare-and-swap. |
| A false `quota-exceeded`, reproduced with constructed commits | A pending pod was bound after the termination of its namespace had lowered the tenant's limit. | The API server refuses to create a binding in a terminating namespace, so it needs a request in flight or a stale admission cache. At first only listed in the manual; fixed below. |

## Limits that were wrong answers

The manual listed four limits that gave wrong verdicts under default settings. Each row has a test that failed before its change. The mapping's version is 4.

| Effect | Cause | Change |
|---|---|---|
| A missed, late or repeated `dedicated-resource` | Only the labels of the newest generation counted, and its labelled slice may be the last to be updated. | Older generations count until the newer ones have `resourceSliceCount` slices. Counting all of them would let an obsolete slice dedicate the pool again at each republish. |
| A missed `dedicated-resource` in an oversized pool | The fix for a deleted labelled slice did not cover it: such a pool is published at every commit. | That deletion gives no action. |
| A false `quota-exceeded` at a termination | A pending pod did not keep its namespace in the sum. | The mapper keeps the names of pending pods, which a list also gives. Deleting the last one restates the quota. |
| A missed `quota-exceeded` for a namespace's former tenant; a false one for its new tenant, which was not listed | One revision changes a namespace and two quotas, but has one action. | A snapshot, at the cost of a lost window since the preceding action. A queued `put_quota` would depend on the agent's start revision. The first owner of an empty namespace needs no snapshot. |
| A false `unknown-device` in a pool above 2 MiB | A device of two generations counted twice in its size. | If the sum exceeds the limit, it is computed again without repeated devices and counter sets. The size of the largest generation would not do: with renamed devices, the action has both. |

Hashing every device name at each commit slowed the republish of 76,800 devices from 0.59 to 0.88 s to 4.7 to 5.5 s. Now only slices whose ranges of names overlap are hashed:
0.74, 1.17 and 0.94 s against 0.53, 0.50 and 0.69 s before the fix (alternate runs on 3 of 32 vCPUs). An oversized pool whose names interleave across slices still hashes them all.

Two cases remain.

**No stored slice has the dedicated label.** An agent that lists the pool at that revision cannot distinguish it from one that was never dedicated, and all agents must map the next commit alike.

| Option | Why not |
|---|---|
| Publish no incomplete pool that lacks a label | Every ordinary pool would be judged at stale costs again, with false critical alerts. |
| Keep each pool's tenant in the cursor | The cursor has a fixed size, and a Bloom filter's false positive would be a false critical alert. |
| A field of `put_pool` that keeps the ledger's tenant | Not built: it changes the action format and the ledger. It is deterministic, but gives a false critical alert when the driver did end the dedication, and cannot help once the ledger has forgotten a deleted pool. |

**Running pods of a namespace that changes its owner.** The ledger freezes their tenant, and no Kubernetes object records it. The mapper therefore cannot keep their namespace in the former tenant's limit until they end.
That change is already a critical `namespace-takeover`.

## A lost response to a binding

The fault test on a real control plane once failed on an eighth alert, a `node-overcommit` just after the API server was killed. The alert was right. The binding had committed,
its response was lost, and the scheduler forgot the pod and used its CPU again. The test now compares such alerts, in both directions, with a replay of etcd's writes that shares no code with the agent.

That replay then found over-commits **without** an alert, in 2 of 30 runs. We first suspected the replay, and then the alert store; 100 plain restarts gave four over-commits, all alerted.
The cause was in the scheduler's failure handler: it sets `PodScheduled` to `False`, also on a pod that is bound. The agent took that for a pod that no scheduler had placed, and released its charge until the kubelet reported it.
So the very pod that the scheduler had forgotten was missing from the ledger too. A bound pod is now charged whatever the condition's status.
