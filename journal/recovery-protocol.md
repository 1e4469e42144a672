# Recovery from an old or empty disk

Raft assumes that a disk never forgets. A restored volume, a replaced disk or a cut log breaks that: the node votes twice
in a term, or elects a peer that lacks an entry which it once acknowledged. Without recovery, 12 of 40 whole-cell seeds
fail. [docs/internals/replication.md](../docs/internals/replication.md#starting) has the protocol, and
[recovery-with-a-peer-down.md](recovery-with-a-peer-down.md) its later changes.

## Options

| Option | Why not |
|---|---|
| Remove the node and add it under a new ID | It needs an operator who knows that the disk is old. After a power cut of the whole cell no node can prove its disk, and there is no quorum to make the change. |
| Ask a majority, counting the node itself | Of three, the peer that is not asked can hold the only other copy. |
| No vote floor; stay a learner until caught up | After a power cut of the whole cell there is no leader to catch up with. |
| Fence by moving everyone to the highest term + 1 | Enough for three nodes, where every peer is asked. Of five, the peer that is not asked can be a candidate in any higher term, holding the forgotten vote: pre-votes do not raise the terms of those who grant them. |
| **Incarnations on every message (crash vectors), and a vote floor** | Chosen. Any majority that the unasked peer completes includes a fenced node, whose message makes it step down first. |

The fence costs one election per group. On separate machines all nine groups had their leader back 14 ms after a
recovery finished.

Decisions that came from reasoning about schedules, before any test:

- **Three of four peers are not always enough.** If two of five nodes lose their disks, each can hear the other and the two
  nodes that never had an entry. So one peer may be missing only if the other three have recovered. The price: after a
  power cut of the whole cell, five nodes wait for all five.
- **A report includes the reporter's floor.** Otherwise two disks that are lost one after the other lose an entry.
- **A report covers only durable state.** A floor from an unsynced position can be unreachable after a power cut.
- **The restart proof names the incarnation**, and counts only if the log says that this incarnation has recovered.
- **Vote requests wait for the candidate's own sync.** With asynchronous writes the library sends them at once, and the
  peers alone can elect a node that then forgets its term. No test reproduces this one.
- **The override revokes the awaited peer.** Its log may hold committed entries that the cell has replaced, and Raft
  does not compare entries below the commit index, so the two would diverge without an error.

## Is each part needed?

`make simulation-mutants` removes one part at a time. All 24 mutants fail a test. The seed counts of the first 16 were measured before a floor could be lowered.

| Removed | Failing seeds of 30 random | Directed test that fails |
|---|---|---|
| Recovery | 12 | Old disk waits for the only other copy |
| Sync before acknowledging | 12 | Whole-cell power cut |
| Record count in the proof | 3 | Old disk waits for the only other copy |
| Ignoring messages of and for old incarnations | 1, and 0 on a later commit | Delayed heartbeat, added when this mutant survived |
| Proof valid only after recovery; asking more than a majority | 0 | Old disk waits for the only other copy |
| Distrust of recovering peers | 0 | Two empty disks of five |
| Stepping down at a fence | 25 | Forgotten acknowledgement |
| Passing the fence on | 0 | Forgotten acknowledgement |
| The floor for votes; for campaigns; its durability; passing it on | 0 | The two vote floor tests |
| Forming only with all nodes | 0 | Wiped majority |
| Lowering a floor; not counting a holder that has caught up as a loss | 0 | Inherited floor; holder that has caught up |
| Keeping the floor after a majority's loss | 0 | Floor stays |
| Lowering only to the highest log; waiting for all voters; discarding that round at a fence; the probe's ID | 0 | Reports from before a disk loss |
| Revoking a running peer at the override | 0 | Running floor holder |
| Giving up the vote; discarding superseded reports | 0 | Only checks of state; no schedule shows a lost entry |

Random faults rarely reach the schedules that most of these parts exist for, since each needs three or four faults in order. The
directed tests carry that weight.

## Elections

The library draws its election jitter from `crypto/rand`, so a seed could not replay a run, and random timeouts allow split
votes, each of which costs another timeout. Followers are therefore never ticked. They campaign 100 ms apart, in an
order derived from the heartbeats. In 1,000 simulated kills of a leader (`TestElectionTakesOneTerm`) every election took
one term: 260 ms at least, 327 ms at the median and 358 ms at most.

The library's quorum check takes up to two timeouts, during which a leader that can send but not receive keeps its followers
from campaigning. A node-level heartbeat that says "I hear you" and lists the groups led ends that after one.

If only the link between two nodes is cut, both keep a quorum, but the control leader cannot read a tenant log that the
other leads. Hence the rule that a node with fewer connections than a peer hands over.

## A floor that no log reaches

Seed 2131 of the replica simulation stalled one group of five nodes for good. n2 returned with an old disk and took its floor from n3, the
only node with some uncommitted entries. n3 lost its disk 7 ms later. The other three could still have elected a leader, but a power cut
of the cell made them inherit the floor. Nothing was lost, and the status named n3.

Whole-cell seed 2555 ended the same way. We first let the replica simulation apply the operator's override in this state. An independent review
found that check of progress weaker, and the stall within the stated assumptions, so we withdrew it and changed the protocol.

| Option | Outcome |
|---|---|
| Ignore inherited floors once every voter has reported | Unsafe: the reports are not simultaneous. A peer can report, catch up, and become the only holder within one round. |
| Lower the floor after two identical rounds | Correct if only a minority of the disks was lost, but a majority's loss would pass silently. |
| Elect a candidate below the floor if the vote is unanimous | The same. The library also elects at a majority, so votes would have to be held back. |
| Lower only inherited floors | Still stalls when a rebooted node takes its floor directly from a peer that then loses its disk. That is one lost disk of three. |
| Only nodes without a known loss lower theirs | Stalls if a partly caught-up node has the highest log: it does not campaign, and nobody else reaches its log. |
| **One later round with unchanged incarnations, and a count of the known losses** | Chosen |

Two identical rounds turned out to be more than is needed. A log keeps its committed entries within an incarnation, so it is enough that every
reporting incarnation began before the round. A fence already signals each new one, and now discards the round.

The price is outside the assumptions. If a majority loses writes, and a rollback across a reboot hides enough of those losses, the cell now
continues with a warning where it used to wait. No disk has those entries in either case.

The new flag in the log's metadata shifts seed 2131. With the flag kept out of the encoding, its original schedule replays, all five nodes lower the floor, and it passes.
Seed 2555 lowers it too. The random faults reach this state about once in 10,000 seeds, because they lose a disk only after the other nodes have recovered.
`TestRandomDiskLosses` has no such condition. Its seeds 1 to 3,000 pass, and lower 878 floors.

An independent review of the first version found no schedule that loses an entry within the assumptions, but these faults:

| Fault | Schedule | Fix |
|---|---|---|
| A permanent stall | A holder with a shorter log counted as a lost disk, which also detected its rollback across a reboot. But it can catch up while a peer keeps the floor, and the next loss then looks like a majority's. Found by reasoning for five nodes. Our guess that three were immune was wrong: with rollbacks, plain restarts, checkpoints and a lossy network added, `TestRandomDiskLosses` stalled three nodes in 2 of 1,500 seeds. | Only the nodes' own flags count. |
| Divergent logs after the override | A connected holder with a full disk wins no election, so the status names it. The override revoked only unreachable peers, and the holder rejoined with other committed entries. | It revokes a running peer too. It still revokes only those that the status names. |

No test needed the fence or the probe's ID. The schedule that does has five nodes: the floor's holder loses its disk and reports, the only other holder is elected and
replicates to it alone, and then rolls back and reports. Without either guard, the other three nodes then replace committed entries.
