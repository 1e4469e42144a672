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
