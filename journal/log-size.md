# Log bytes an action

## Problem

At the reference load release 0.1.0 wrote 59 log bytes an action, and the [cluster state machines](cluster-state-machines.md) 72. 0.1.0 gathered about 50 actions of many clusters in
a block, for 12 ms. Now each request is a block of its own, which had 5.4 actions with sources that send every 10 ms, and has 3.3 since they send sooner.

## Where the bytes go

Counted in the dispatcher and the control reader, over 107,000 actions on loopback, after the changes below:

| Part | Bytes | For each action |
|---|---|---|
| Blocks | 179 for 3.3 actions | 54.5 |
| Name, version, time and budget of a batch; an entry's time | 25 a batch | 7.5 |
| Results, 1,170 a second | 110 each | 4.3 |
| Raft records and frames | | 2 to 11: it grows with the number of rounds, and so on an idle machine |

The same actions take 50 bytes in blocks of 10, 41 in blocks of 50 and 34 in blocks of 1,000. About 21 of those are UUIDs, and 3 are times.

## Changes

The sizes are computed from the formats. Together they took a loopback run from 69.0 to 65.7, while the sources' batches shrank in between, so that understates them.

| Change | Saves |
|---|---|
| A block has no slab sizes, which a reused decoding buffer does not need | 7 bytes a batch |
| A block states its name, first version and first time relative to its batch | About 18 bytes a batch |
| Batches have an encoding of their own: no tags, a shared prefix of names, a budget of 7 significant bits | About 12 bytes a batch |
| A result's name and positions are stored once, the second position and the chain's end as differences | About 65 bytes a result |

## The miss

**It is still more than in 0.1.0** ([figures](backlog-speed.md#against-010)). What remains is strings without context: in a block of three actions, nearly every tenant, namespace, node and actor is new.
That is 20 bytes an action more than in a large block. The ways to get them back were all rejected:

| Option | Why not |
|---|---|
| Longer batching | It is latency, which comes first. |
| A dictionary for each cluster that spans entries | A block would depend on earlier ones. A detached cluster, a carried input, a spill and an export all read blocks alone, and a follower encodes without knowing what has committed. |
| A trained dictionary | It would learn the simulator's names. |
| One block for all clusters of a round | Every cluster's task would decode its neighbours, and a round has only about five batches for each log. |

At 30,000 actions/s the difference is about 0.5 MB/s of a log that is truncated after each checkpoint. At top load the two releases write the same.
