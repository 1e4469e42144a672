# Commits that no agent can map are lost

**Found by** a model that listed the documented limits, and an independent tester (a model). The [hot standby](hot-standby.md) fixes the second trigger, and the first while one agent survives.

| Trigger | Why the commits are lost |
|---|---|
| The agent dies during an outage of the cell that is longer than the store's history | They were only in its memory. |
| The release, the permissions or the own counters change between two agents, and the first was killed or the very next revision has an action | Only the former mapping fits the ledger's objects, and the successor does not have it. |

Both give a lost window: it reads `unchecked`, opens an incident, and a snapshot then finds the violations that still hold. No such action was acknowledged.

**Why the first has no fix in this design.** After the compaction, a commit can exist in the store, the cell or the agent. The store has discarded it, the cell is unavailable, and the agent's memory is gone.
The agent only reads its cluster, so it can neither delay the compaction nor store anything there. That leaves a disk of its own, which the agent does not have, and which a standby on another node could not read.

**Attempts at the second.** Sending the next action under the new mapping [was rejected](bug-snapshot-absorbs-commit.md), because its verdict could be wrong.
Storing the mapping's inputs in the lease [works for flags](bug-changed-flags-lose-window.md). It cannot give a successor the former release's code or a revoked permission, and own counters can exceed the lease.

**Test.** The expected failures `TestOpenBugs` in `internal/source/agent`.
