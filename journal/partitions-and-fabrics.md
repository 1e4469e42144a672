# Partitions, device IDs and fabrics

## Problem

A GPU and a static MIG device of it have different UUIDs and no shared counter, so two tenants could hold them as `safe`. The same held for a device ID that a kubelet
reported in two pods, and for two tenants in one InfiniBand partition or IMEX channel.

## Partitions

| Option | Outcome |
|---|---|
| Charge a named counter for the parent in the adapter | Not built. After a republish the held device is in no slice, so the agent would need a retained value for each claim, and it has room for about 170. |
| Invent pool counters | Not built. A GPU that was allocated before it had partitions would have frozen no charge. |
| Encode the parent in `uuid` | Not built. Holds from before the upgrade would no longer match their own device. |
| A field `parent_uuid`, frozen with the hold | Chosen. The ledger already freezes UUIDs through snapshots and epochs. |

Dynamic MIG has a parent and shared counters. To report one fault once, a pair is left to the counters if both devices consume some in one pool.

## Fabrics

A fabric may have many members, but only one tenant. The family `volume` has that rule, but also remembers former tenants, which a channel that is reused must not.
Instead all members of one tenant emit the same holder, and the mapper keeps one of equal contributions. An ordinary exclusive hold then conflicts exactly between tenants.
The pods of a migrating virtual machine, and those that share a claim in a Volcano queue, use the same construction.

A device ID is a family of its own, although it behaves like `virtual-function`, because the alert's rule selects the runbook.

## The absent device plug-in

Without the label of replicas, a capacity of 0 hides the size of a unit. Assuming whole GPUs always would raise a false alert on a time-sliced node.
The last capacity is therefore retained, but only while a pod of the plug-in is on that node, so that idle nodes take none of the room.
