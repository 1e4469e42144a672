# Ledger state, checkpoints and evidence

## Problem

The reference fleet has 1.5M live pods and claims. In Go maps with string keys, each collection would mark millions of pointers,
and a checkpoint would have to stop evaluation while it walked them. Nodes also compare digests of their alerts, so evidence must be
the same at any shard count, batch split and checkpoint position.

## Storage and checkpoints

These options were weighed on paper.

| Option | Why not |
|---|---|
| One immutable heap object for each pod | Freezing is trivial, but every action allocates, and the collector marks 1.5M objects. |
| Don't reuse records while a view is open | No copying, but memory grows with the action rate for as long as a slow disk takes, and a view that is never written pins it for good. |
| Append-only chunks with compaction | Writes are sequential, but records move, so every index needs back-pointers, and space overhead is 1.3 to 2 times. |
| Intern each vector of requests | Small while pods repeat a few shapes. Autoscaled requests are all distinct, and the intern table would sit in the serial stage. |
| **Variable-length records in copy-on-write 8 KiB pages** | Chosen first, and replaced as described below. Memory at most doubles after a freeze, and the collector frees an abandoned view. |

A checkpoint stores only what can't be recomputed. Loading replays it through the code that applies actions, with the rules off.
So it loads at any shard count, and no stored total can disagree with its parts.

Memory misses the aim of 200 bytes for each live object. A heap profile of the reference fleet (1,329,058 pods, about 159,000 claims), before label features were interned:

| Part | MB |
|---|---|
| Identifiers, display names and their index | 161 |
| Requests of pods | 103 |
| Policies | 52 |
| 5,689 pools with 181,690 devices | 33 |
| Namespaces | 30 |
| Pod lists of nodes | 22 |
| Entries of claims | 12 |
| Everything | 454 |

A pod costs about 215 bytes, of which about 60 are its UID and name. Packing UIDs into 16 bytes and amounts into varints would save about 36
bytes, an eighth of the total, at the price of more code and branches on the hot path. That wasn't built.

## Checkpoints that stalled a node

A checkpoint of one 14,000-node cluster delayed alerts by over a second. Memory that is touched for the first time costs up to 5 s a GiB on the virtual machines, and a checkpoint touched much of it:
the evaluator encoded each ledger into one growing buffer, one write copied a page of 70 records, and the copying went on after the checkpoint was written.

So the second option above won after all, with its two objections answered. Only records that existed at the freeze are retained, which a generation in each record tells, so memory still at most doubles.
The collector releases a view that is never written. A view copies the list of free space and skips it, so the ledger can reuse that space without a lock. The price: space that an arena gains during a slow write is reused, but not returned.

A view may read no field that changes, so it can't follow a pod's list of claims. Records now refer to objects by number, and each arena is written in address order. The ledger goes to the file frame by frame.

| Hot cluster, three alternating runs | Before | After |
|---|---|---|
| 30,000 actions while the view exists | 158 MB, 72 to 84 ms | 39 MB, 26 to 32 ms |
| The next 30,000 | 48 MB, 60 to 142 ms | 4 MB, 29 to 31 ms |
| Write, without the evaluator's former buffer | 140 MB in 0.91 to 0.99 s | 126 MB in 0.68 to 0.85 s |
| Load | 2.3 to 2.9 s | 1.9 to 2.3 s |

The times after include the changes in `ledger-speed.md`. The format alone made loading no faster. Pools are still copied on their first write, and compression is about 30% of the write.

## Largest holders

An alert lists a counter's five largest holders. A scan for each alert makes a storm on a large tenant's quota cost a visit to every pod each time,
and a heap on every counter taxes all safe actions. Instead, the first alert caches an exact prefix of 32 holders, later charges maintain it, and
it is dropped once it has taken as many updates as the counter has holders. The prefix is exact, so evidence is the same with or without it.

Equal charges rank the newest first. Oldest first reads more naturally, but pods mostly leave oldest first, which would drain the prefix all the time.

Each shard keeps its first four subjects of a rule in name order and builds evidence only for those. The first four of the union are then the same at any shard count.

## Configuration never changes state

Ratios, pins, exceptions and coverage are applied when judging, and nothing stored depends on them. The price: a `network-unprotected` that was excused counts as
reported, so it doesn't alert when the exception expires. It stays in the findings.

## Bugs that tests found

- The model test found a panic. A snapshot's `put_pool` turned a pending entry into a hold, a restated claim in the same snapshot dropped it, and the per-action conflict
  check then described the freed slot. Snapshots are judged by state, so that check no longer runs for them.
- When one worker began to serve several shards, the prefetch pass read a handle in the wrong shard's arena. The shard-equivalence test and the model test both failed before the change was committed.
