# Migration from release 0.1.0

## Problem

0.1.0 orders all clusters with cuts in the control log, and spreads each cluster over two action logs. The new core has no cuts, and one
log for each cluster. A stopped 0.1.0 cell is not in one state:

- Each node has its own checkpoint, up to a minute apart. One may be hours behind, or have none.
- A checkpoint's evaluator can be ahead of its verdict store, by cuts whose results only that node has.
- Actions are acknowledged before a cut covers them, and each log can have a tail that only a former leader holds.

The new core compares digests from its first step, so all nodes must start from the same state. Nothing acknowledged may be lost, and nothing
that was published may change.

## Options

| Option | Why not, or why |
|---|---|
| Ask operators to stop the sources and take a last checkpoint | It fails for exactly the cell that crashed, and 0.1.0 writes no checkpoint on SIGTERM. |
| Each node converts its own disk before it starts Raft | A node cannot know which of its entries are committed. Two nodes would convert different states. |
| One node converts, and the others copy its checkpoint | The result needs its own commit and a majority of copies before anything may follow it. That is a second protocol, with a single disk at risk in between. |
| The new core reads old entries | Cuts, barriers and two logs for each cluster would stay in it for good. |
| A marker in each log, then every node evaluates the rest by itself | Cuts without a result would be worded by 0.1.0 on the node that saved them, and by the new ledger on the others. The same `seq` would differ between nodes. |
| **Finish the old logs in the old format, and convert at a last entry** | Chosen. Raft settles the tails, and the old compare-and-set gives one result for each cut. |

## Details that took thought

**The end of an action log needs no marker.** The first design had one. A ReadIndex is answered only after the log's leader has committed an entry of its own
term, and that entry decides every older tail. No node appends a block before the last entry has committed. So the answer is the end for good.

**Only one entry is in flight.** The leader proposes only when it has replayed its whole log, uncommitted entries included. No old entry can
therefore follow the last one, and the new core needs no rule to skip any.

**The migration writes nothing itself.** The first design wrote a new checkpoint and then loaded it. Handing the converted state straight to the
pipeline needs no second writer, and saves a write and a load of every ledger. The old checkpoint and the logs stay until the ordinary
checkpointer has written one, so a crash at any point only repeats the replay.

**The old ledger is not kept.** Replay runs the frozen chain on today's ledger, with the rules of feature version 1. Published results come
from the log, never from that replay. The price is that any ledger state that depends on history must be reset at the conversion, because each node replays
another stretch. Two such things were found by reading: which conditions an alert has named, and the count of lost windows.

**The old verdict store is not kept either,** because its keys and values did not change. One difference mattered: 0.1.0 deleted an emptied last
block of late verdicts without lowering the map's end, and the new reader takes that for a missing block. The migration recomputes that end.

**Nor are its version map and its queue.** Today's map reads blocks without bounds, and ends its blocks at the same entries. No result of the queue depends on how it spills. The frozen chain
uses both, and keeps only the decisions, which differ: barriers, budgets and late digests.

**A node without a checkpoint** cannot tell from its disk whether the log is old. It reads the first control entry that has data, after a ReadIndex if it has none.

**Replay must not inherit 0.1.0's crashes.** That release passed up to 8,192 decoded actions to the ledger at once, and merged a snapshot's parts in memory.
The frozen chain decides the same, but passes 64 actions at a time, and snapshots part by part.

## Results

`make test-migration` passes all its cases. At 6,000 actions/s on a machine that other work kept busy, the migration took 2.0 s from a checkpoint
at most 5 s old, and 1.4 s for about 400,000 actions without one (one run each). The replay gave the published result for every cut.

The first version had one bug that no migration test showed. The check for an old control log also ran on nodes that had a checkpoint, and read
entry 1. Reading a deleted entry makes the log ask for a peer's checkpoint, so every restarted node downloaded one and loaded its state twice. The
fault suite found it as a restored cell that answered 503 after it had been ready.
