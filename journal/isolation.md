# Other clusters during a snapshot, an alert storm or a long gap

## Problem

In release 0.1.0 a snapshot of 1.5M pods or an alert storm delayed every other cluster by 4 to 6 s. The [cluster state machines](cluster-state-machines.md) were built against that, with a target of
100 ms at p99, but it had been measured only in a model. `bench --disturbance` now adds one cluster to the reference load, and times the others from its first request to its last verdict.

## The first measurement

Three nodes and a generator, each a VM with 8 vCPUs, one run each:

| Disturbance | Lasted | Others: p50; p99, ms |
|---|---|---|
| Snapshot | 6.5 s | 24; 59 |
| Gap before 4M actions | 8.2 s | 24; 48 |
| Storm: 500,000 actions with about 50,000 alerts | 10.6 s | 507; **1,268** |

Evaluation was isolated, but publication was not. The publisher is serial, because it numbers the feed, and takes about 0.1 to 0.2 ms for an alert of 4 KB: the feed's blocks and indexes 45%, incidents 35%, encoding 10%.
The control log accepted the storm much faster than that, up to the publisher's bound of 16 MiB, and every other alert waited behind those.

## Options

| Option | Outcome |
|---|---|
| Publish out of order | Not built. The order of accepted results is the feed's, on every node. |
| A faster publisher | It shortens the queue's delay, but a storm can always be faster still. |
| **Keep the queue short where it is filled** | Chosen. A cluster with 64 KiB proposed or accepted but not visible proposes no more. Once that is visible it pauses for half as long as publishing took, so that slower peers keep up. |

A step's result is published whole, so a step now also ends after 64 items of evidence instead of 256. The two were measured together: the others' p99 fell to 86 ms, and the storm took 17.1 s instead of 10.6.
**That is the cost:** one cluster publishes about 2,900 alerts a second instead of 4,700. Beyond that its own input waits, and is then refused. A storm in many clusters is not slowed.

## Against 0.1.0

The same kind of machines, with every verdict and alert verified. 0.1.0 has one run of each, driven by the new `bench`. The storms ran on the final build, and the others shortly before the change below.

| | 0.1.0 | Now |
|---|---|---|
| Snapshot: others' p99, ms | 3,556 | 98, 82, **180** |
| Readings of their status that were not `current` | 47% | None |
| Lasted, s | 5.6 | 8.3, 7.1, 7.0 |
| Storm: others' p99, ms | 1,595 | 76, **242**, 64 |
| Not `current` | 21% | None |
| Lasted, s | 3.5 | **20.2, 17.3, 18.2** |
| Gap before 4M actions: others' p99, ms | 228 | 35, 34, 24 |
| Not `current` | None | None |
| Lasted, s | 6.7 | 4.6, 8.0, 6.2 |

The storm itself takes five times as long as in 0.1.0. The slow snapshot had 7% of steal time on the leader. Neither miss was traced.

## A fixed window was too small

In the fault suite's alert storm, on a busy machine, a result took about 200 ms to become visible, and a cluster with 600 alerts a second fell 3 s behind. The window is now 64 KiB for each 20 ms of the cluster's last cycle, up to 1 MiB.
With the fixed window the storm above gave the others a p99 of 84, 90 and 83 ms. So the larger window may be the cause of the 242 ms: a cluster that was idle starts with the largest.
