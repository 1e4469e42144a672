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
| **Variable-length records in copy-on-write 8 KiB pages** | Chosen. Memory at most doubles after a freeze, and the collector frees an abandoned view. |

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
