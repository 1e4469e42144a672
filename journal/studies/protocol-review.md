# A second reading of the start-up protocol and of moves

The code of `raftlog/recovery`, of the start-up in `raftlog/replica` and of `fleet` was read against the five promises by a model that had
written none of it. Each suspicion became a test before it became a change.

## Faults

| Input | Result | Cause | Change |
|---|---|---|---|
| Two requests move one cluster to different cells, and the slower one's target has once deleted that name | **Two owners, for good** | The slower request had the higher generation, so its record replaced a decided move. Its fence made the other move's `drop` a no-op, and both targets committed. | The record that starts a move is a compare-and-set on the previous one. `TestConcurrentMovesWithDifferentGenerationsLeaveOneOwner` |
| One node of three is down, a second gets SIGTERM, and the leader gets `members add` within an election timeout | **The cell waits for the dead node,** also after a mere process restart | The leader still counted the stopped node as connected and appended the change. A witness with a later membership in its log is refused. | A peer that has probed since its last heartbeat is no part of the majority that a change needs. `TestMembershipRequestAfterAShutdownLeavesTheWitnessUsable` |
| A move's command is interrupted, or its target fails | The cluster stays fenced until an operator returns, with every cell up | Only a request ran the steps | The source finishes or cancels it. `TestCellFinishesOrCancelsAnAbandonedMove` |

The model missed the second fault because its rounds and its shutdown are atomic.

## Suspicions that did not hold

- An answer from an older incarnation could count in a round. It cannot: the probe tells the peer of every incarnation that the prober knows, and any later one restarts the round.
- A disk from before a shutdown record could resume with the proof of the next boot. The record is the last write of its incarnation, so that disk has fewer records.
- A vote that waits for the disk is sent under a newer header. That header fences the candidate before the vote is read.

## Changes to tests

| Change | Judgement |
|---|---|
| The test's node refuses a checkpoint that ends before its log starts | True of real nodes. The request names the first index of every log, the peer offers only a checkpoint that covers those, and no log is truncated during a download. |
| The log's crash property lets an unsynced frame reappear | The log's code is that of 0.1.0, and the frame was never acknowledged. But the property allowed it after a kill too, which cannot happen. It now allows it only after a power loss. |
| `TestSnapshotDoesNotOvertakeAnAcknowledgedAction` was deleted | It needed one cluster in two logs. A test of that name is back, for the one log that a cluster has now. |
| `TestReportOfSupersededIncarnationIsDiscarded` was deleted | The rule became stricter: a new incarnation discards the whole round. The mutant "round survives a fence" is caught in the replica and in the model. |
| The model's mutant "a confirmed disk takes a reported floor" was removed | It shows only that a rule is needed, and checks nothing of the protocol. The code still takes no floor there. |
| The fault suite's "shard leader" became "successor" | One node leads every log, so leader, successor and follower are all the nodes of three. The disk loss with lagging peers hits the leader. No scenario sets up different leaders for different logs; they arise during elections only. |

An awaited peer has the rule `PlimsollNodeAwaited`, with a test, and is named in the cell's own page for a lost quorum.
