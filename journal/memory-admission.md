# Keeping acknowledged input within memory

## Problem

Every node evaluates every acknowledged action, and again after a restart, so input that does not fit is a crash loop of the whole cell.
Admission therefore reserved an estimate for all unevaluated input. The estimate was wrong in both directions:

- **Too high behind a gap.** It summed every waiting bind and ignored the unbinds. In `OpenGap` the busiest cluster reached 1.9 GiB of reservation for a ledger that did not
  grow, and was refused. The missing action was queued behind the refused ones, so the gap never filled.
- **Too low for what an action only names.** These snapshots, of 1,000 items each, were measured against their reservation:

| Snapshot | Ledger | Old estimate | New estimate |
|---|---|---|---|
| Pods that request resources of their own | 6.3 MB | 0.33 MB | 9.9 MB |
| Pods on unstated nodes, in unstated namespaces | 1.3 MB | 0.16 MB | 1.7 MB |
| Claims on unstated pools | 1.7 MB | 0.80 MB | 7.0 MB |
| Device counters, each with eight ancestors of its own | 73 MB | 23 MB | 108 MB |
| Pods on stated nodes | 3.6 MB | 5.3 MB | 5.3 MB |

The only limit that evaluation enforced was that of one ledger, 2 GiB, which is above what a node of 3 GiB has for all of them.

## Options

| Option | Outcome |
|---|---|
| Net each waiting removal against its bind | It needs a deterministic, checkpointed map of the waiting objects, and does nothing for the low estimates. Not built. |
| Count waiting actions only against the node's total | `OpenGap` would pass on a large machine, and fail on the default 3 GiB. |
| Each node stops scheduling a cluster when its own memory is full | No format changes, since scheduling affects no result. But a snapshot or a deletion comes after the drain in the log, so nothing could end the stop. Not built. |
| **A budget in each batch** | Chosen. The admitting node writes the cluster's share of the free memory into the log, and all nodes stop at the same action. The existing stop applies: frozen charges stay, the cluster pages, and a later batch or a snapshot continues it. |

The budget is absolute. A relative one ("grow by this much") would be granted again by every batch that was queued behind a long drain.
Gaps that can fill together divide the free memory, because each budget is computed before any of them has grown.

A ledger stops between steps, so it can overshoot by one step of 1 MiB of input. Two things add more in one step:

- **An action in parts.** Its estimate now counts the distinct rows that it names and does not state. Counting them for each part would have quadrupled the estimate of an ordinary
  snapshot, whose every part names most nodes. An exact set would grow with the snapshot and be part of the checkpoint. So 1,024 hashes are sampled, with a standard error under 5%.
- **A new parent of a named counter,** which opens up to eight accounts for each that the counter has. Only the ledger knows that number, so the step asks it before it takes the action.

The conditions of a snapshot's stated objects are still not estimated: whether a pod has one depends on the configuration and on the whole snapshot. They add at most about as much as the objects,
and the ledgers have half of the memory.

## A wrong guess

The first version treated a queue under 8 MiB as small on any node. With 16 MiB for all ledgers, three drains became small half way, and together took the last tenth. The threshold is now at most 1% of the limit.

## Bounds on what evaluation holds

### Problem

Memory was estimated at admission, for each cluster and for some structures. Testers (models) exhausted every node with acknowledged input in five ways, and each replay did so again.

### Decision

A bound that ends a step, or stops a ledger, changes digests. It must then be gated, and a log of release 0.3.0 replays without it, so its crash loop would stay.
The bounds are therefore in what changes no result: the layout of an index, spilling, the order of tasks, and when a result is proposed. Each node decides those alone, from what it really holds.

| Bug | Bound | Gated |
|---|---|---|
| [Deep volume paths](bugs/deep-volume-paths-exhaust-memory.md) | An index of constant size for each volume | No |
| [A backlog of violations](bugs/violation-backlog-exhausts-memory.md) | Pools for the output of tasks | No |
| [Own rules](bugs/own-rules-exhaust-memory.md) | A trial evaluation, and waiting for room | No |
| [Many gaps](bugs/gaps-in-many-clusters-exhaust-memory.md) | Shares of one total | No |
| [A ledger's peak](bugs/ledgers-keep-their-peak.md) | Loading it again | No |
| [Full disks](bugs/alerts-behind-gap-fill-disks.md) | Backlogs are not proposed | No |
| [Edited annotations](bugs/annotation-edits-fill-ledger.md) | A weight for each holder | Yes |
| [Delayed warnings](bugs/delayed-warnings-lock-out-clusters.md) | A review ends the delays | Yes |

### Directories of release 0.3.0

Release 0.3.0 ran each load on three nodes of 3 GiB. The new build then started on the same directories. Every acknowledged action got its verdict, with no lost window and no differing digest.

| Load | Release 0.3.0 | Peak of the new build |
|---|---|---|
| Deep volume paths | All nodes killed | 166 MiB |
| A backlog of violations | All nodes killed | 1,651 MiB |
| 8 million actions behind 1,000 gaps | Two nodes killed | 859 MiB |
| 12 own rules, which were removed after the start | Ledgers of 1.5 GiB and growing when it was stopped. The machine was too busy for it to reach the kill. | 1,139 MiB |

### Cost

CPU time of one node with 4 cores for each action, in 60 clusters. The builds ran alternately, three times each, on a machine of 32 cores with a load average above 100. The new build has other changes too.

| Load | Release 0.3.0 | New build |
|---|---|---|
| Batches of 6 safe actions | 12.5, 12.6, 12.5 µs | 11.4, 13.9, 13.2 µs |
| Batches of 1,000 safe actions | 1.76, 1.64, 1.65 µs | 1.67, 1.77, 1.86 µs |
| A storm, in which every second action alerts | 13.8, 13.1, 12.8 µs | 14.4, 14.0, 14.5 µs |

The storm costs about 8% more. The other differences are within the noise.

### Loads together

With ledgers at 72% of their limit, the backlog of 450,000 violations peaked at 2,286 MiB, and every action got its verdict. On that busy machine, a quiet cluster's verdicts took 1.7 s in the median, and up to 7 s.

For 20 minutes, 30 clusters sent a random mix of backlogs of violations, peaks of pods, deep volumes and gaps: 38.9 million actions, with 23 kills and pauses of single nodes. No node exceeded 2,267 MiB.
Every action was checked, with no lost window and no differing digest. The verdicts were not compared with a model. A quiet cluster's verdicts took 0.01 s in the median and 0.89 s at the 99th percentile. The slowest of 1,931 took 32 s, for a reason that was not investigated.
