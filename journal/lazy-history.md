# History that is fetched after a node is ready

## Problem

A catch-up copied the peer's whole checkpoint, and every start verified all of it. At the default limits the verdict store is about 10 GB, and 70 minutes of digests are 0.6 GB at the
reference load and 6 GB at ten times that. At 80 MiB/s a node was thus minutes from ready, where the ledgers alone take seconds. A node that had been down for 20 minutes
copied 30 days, all but 20 minutes of which it had. The targets: ready in 5 s after 20 minutes down and in 10 s with an empty disk, and in 45 s at ten times the fleet.

## Options

| Option | Why not, or why |
|---|---|
| Fetch Pebble's tables on demand, below a file system wrapper | No two nodes have a table in common, so the node depends on one peer until the end and can reuse nothing of its own. Compactions would read the missing tables, and the simulation has no tables. |
| Leave Pebble, for files of sealed segments that are equal on all nodes | A second storage engine, with its own index, cache and checksums, and a conversion of all that 0.1.0 has stored |
| Two databases for each store, one mutable and one sealed | Entries change sides: a partition of the index when it is full, a moved cluster at its last part, and all of 0.1.0's |
| Lists of missing ranges in the verdict store and in the chain | Every reader needs its own check, and the one that is forgotten answers short |
| **Sealed and missing key spans in the key-value store** | Chosen. Every read goes through one function, which never passes over a missing span. A range deletion, for retention or a deleted cluster, shortens both lists by itself. |

The owners only say what is sealed, when they write a block. The rest is the same for digests, verdicts, alerts, the index and archives.

## Details that took thought

**The peer is ahead.** It may have expired what the node lacks, deleted the cluster and created it again under the same keys, or inserted a verdict into an old block after a dispute. The last would be
the worst: the node would take the alert for a repeat, and number all later ones differently. So a span has a tag, which changes with each deletion, and a rewritten block is no longer sealed. The peer then has nothing to serve,
and the node's span goes away when it applies the same change.

**Two readers cannot be refused.** A step needs a digest for each duplicate, and the publisher needs a verdict for one that is older than the digests. Neither may block a worker. The cluster is dropped and loaded again from its file
once that span is there, which reuses the repair of a diverged cluster. The publisher checks before it changes anything, and tries again every 10 ms. Their spans are fetched first. If no peer delivers for 3 s while one is past
the place, the node copies a later checkpoint.

**Ready is not repaired.** 0.1.0's manual says to replace the next disk once the node is `serving`. So the new phase `repairing` comes before that one, and lasts until the history is in a durable checkpoint.
A damaged checkpoint is kept until then too: with damage on all three nodes, each would otherwise delete its own copy for a peer's excerpt.

**Blocks must end at the same versions on all nodes.** They do, because each insertion is one step or one result. A change that broke this would give a missing block, which is noticed, and never a wrong answer.

**A start no longer reads all tables.** It compares their sizes, and Pebble verifies each block that it reads. The full check follows a minute later, a few files at a time; as one task it would have held up checkpoints for minutes.

## Measurements

Three nodes on VMs with 8 vCPUs and a generator on a fourth, with TLS, at the reference load. `bench/fill` had filled each store to both default limits: 10.1 GiB in 1,264 tables, which took it 5 to 6 minutes.
Each start followed a drop of the page cache. An "old disk" is a copy of the data directory, so the node also had to ask its peers before voting. Seconds until `/readyz`:

| Build | Old disk | Empty disk | What took the time |
|---|---|---|---|
| Lazy history alone | 12.9, 13.4 (down for 1 to 2 minutes) | 8.3 | The peer wrote for 2.3 s, the copy took 3 s, and the load 2.4 s. The old disk added 4 s for linking, syncing and probing cold tables. |
| Files copied and decoded while the peer writes; linked files not synced; no probe before a range deletion | 6.7, 5.7 (down for 2 minutes) | 6.1, 5.0 | The peer's serial writer, 3.3 to 4.3 s while it also sent |
| Three files written at a time; the excerpt loaded in batches | **4.9, 5.8, 5.1** (down for 20 to 21 minutes) | **3.4, 4.1, 6.0** | See below |

The changes within a row were not timed apart, except for these:

| Change | Without | With |
|---|---|---|
| Not syncing linked tables: a checkpoint of an idle node | 1.0 to 1.3 s | 0.15 s (one run) |
| Three files at a time: the peer's checkpoint | 3.3 to 4.3 s | 1.1 s (one run) |
| Decoding during the copy: from its end to ready (one run each, right after one another) | 3.3 s | 1.7 s |
| A rate of 200 MiB/s instead of 80: the copy | 1.7 s | 1.8 s. The writer is then the limit, so the default stays. |

The target of 10 s with an empty disk is met. **That of 5 s after 20 minutes is missed in two runs of three**, by 0.1 and 0.8 s: 1.4 to 2.0 s passed before the API listened, mostly for verifying about 1 GB of logs,
then 1.9 to 2.5 s for the copy, and 1.0 to 1.6 s until the stores were open. The floor at the default rate is 1.6 s. The next gains would be to ask for the checkpoint before reading the log, and to open Pebble during the copy.

The last row's run lasted 29 minutes, and `bench` verified its 52 million verdicts and 61,042 alerts on all nodes. Two million filled alerts and all verdicts of one filled cluster had equal hashes on all three,
one of which had fetched everything and one of which had reused its disk. During the first two fetches of 11 GB the p99 of each 10 s was 18 to 26 ms, and 40 ms once, routine checkpoints included. It was 208 ms in the 10 s in which the node, then the leader, was killed.
Later it was 25 to 60 ms, and up to 102 ms, also with no node starting. The cause was not established; that build had a stall after each checkpoint that grew with the log, and has since been fixed.

**Wrong guesses.** Downloads of 3 to 5 s looked like lost chunks or contention with the decoder. No chunk was repeated: one pair of machines carried 35 MB/s and the other over 80. The slow runs had also copied from
the leader, because its report came first; a starting node now waits up to 250 ms for all. And copying from a follower, whose files can be older, made a node discard every later download as overtaken, because that test
looked at the pipeline's position and not at the log's. The last two changes, the wait and decoding on half of the cores, came after the table's runs.

**The fault suite** with a whole cell and its recorder on one 8-core machine, one run each:

| Scenario | Ready, old and empty disk | p99 on the others, limit 100 ms |
|---|---|---|
| `CatchUp-3` before lazy history | | **381, 103** |
| The same after, decoding on all cores | 6.4, 6.4 s | 90, **104** |
| The same on half of the cores | 6.2, 5.4 s | 94, 63 |
| `CatchUp-5` before | **20.6 s** | |
| The same after, decoding on all cores | 8.0, 7.8 s | **217, 199**; the machine was 90% busy, and the p50 34 to 43 ms |

**Release 0.1.0** copies everything first. With a store at a quarter of the limits, 2.7 GB, an empty node was ready after 33.7, 33.5 and 33.5 s. Those runs were on loopback on a shared machine, with no load and
almost no ledger, and the rate limit accounts for 32.8 s. A full store would thus take about 130 s with either disk, which was not measured.

## Not lazy

The lists of `unchecked` verdicts and of source faults take insertions anywhere, and are small unless a cluster has been failing for days. Actions behind a gap are needed to evaluate. The verdicts of a move in progress are sealed at its end.
