# Deterministic simulation

## Options

| Option | Outcome |
|---|---|
| Real goroutines under `testing/synctest` | Virtual time, but the Go scheduler picks the order, so a failure does not replay. |
| **One event queue; nodes are callbacks and tasks** | Chosen. A test compares a digest of all events between two runs of a seed. |
| Pebble's crashable `MemFS` as the disk | Which unsynced writes survive depends on map order, and each sync copies the file. It cannot stop a task halfway. |
| **A file system that keeps each inode's operations** | Chosen. A task's code runs at once and its virtual duration follows. A crash in that time takes back a random suffix of its operations. |

Each seed draws its own subset of fault kinds and its own fault rate. Disk losses are admitted only on a minority, and only
once the other nodes have recovered. A separate test of the replication layer drops the second condition.

## Can it fail?

Four deliberate bugs, 40 whole-cell seeds each:

| Bug | Failing seeds | First reported as |
|---|---|---|
| A proof of quorum counts for 1.2 s instead of 1 s | 30 | False `current` |
| The log is not synced | 17 | False `current`; no progress |
| A proposal is acknowledged when the leader appends it | 12 | False `current` |
| No recovery after a lost disk | 12 | A panic in Raft |

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Replication layer, 1 of 2,000 seeds | A removed node missed the commit of its removal, and the control group no longer sent to it. It led a tenant log, where it never proposed that removal, so the change never finished. | Leaders follow the newest membership that any peer announces, and a removed node hands over. |
| Whole cell, 1 of 300 seeds | The fleet's ground truth expected `capacity-inflated` where the cell said safe. The model had forgotten a dropped device's baseline in the middle of the snapshot that listed it again. The cell was right. | The model. The first guess, that it applied the actions of a lost window, was wrong. |
| Whole cell, 1 of 750 seeds | Commit indexes are written with the next entry. After a removal had been reported as finished, a power cut took that commit back in an idle tenant log, and recovery waited for the removed node. | A committed membership is synced before it counts as settled. |
| A directed test with 700 ms disks | When all disks slowed down at once, leaders handed over to peers that had not yet noticed their own slow disk, and requests timed out during the elections. | A node tells its peers about a slow write after half the limit. |

After these fixes, whole-cell seeds 1 to 10,000 all passed on commit `bdd98d0`, in 42 minutes on 12 to 16 shared vCPUs.

## Alert delay through one fault

The longest time from a commit to its alert on the unaffected nodes, in virtual time, over 30 seeds per fault with 3 and 5
nodes and a source that hedges after 250 ms. It shows what the timers allow, not what a machine does.

| Fault | Longest delay |
|---|---|
| Hung disk | 340 ms |
| Partition; outgoing or incoming messages lost | 387; 392; 399 ms |
| Power loss; pause; kill | 417; 426; 434 ms |
| One link cut | 468 ms |
| Flapping partition | 876 ms |

On f716e8f, 9,999 of the whole-cell seeds 1 to 10,000 passed, and as many replica seeds. The other two were safe but
[made no progress](recovery-protocol.md#a-floor-that-no-log-reaches).

On d2011fc, which lowers such a floor, `make simulation` passes: seeds 1 to 10,000 of all three tests, in 20 minutes on 32 vCPUs.

## 10,008 seeds of the new core

On 425974b, 8 of the whole-cell seeds 1 to 10,008 fail. The 10,000 seeds of the replication layer, 2,000 of moves and 800 of wrong clocks pass.

| Seeds | Failure |
|---|---|
| 4400, 4480, 5630, 6320, 9360 | In a cell of three, a verdict that the simulation falsified on one node reads `clear`. Peers had copied the wrong state. Traced and fixed in [confirmed-checkpoints.md](confirmed-checkpoints.md). |
| 1830, 3405 | A cell with four members makes no progress. Two earlier seeds did that through a tied dispute, for the same reason. |
| 8391 | A `release-in-use` incident stays open without a finding. The ledger was right. Three of five clocks were wrong, and the cell's time stepped back by 17 minutes, so the incident's last alert was in the future. That also held back delayed pages, and hid recurrences. A review now rewinds such times. And with four members left, one node kept the other of the two middle clocks for good; a new entry of the control log now decides. |

## 10,000 seeds of every test

On a6f9315, with assertions, in about 30 core-hours of virtual machines:

| Test | Failing seeds | Cause | Fix |
|---|---|---|---|
| Whole cell | 410 | A queued batch was proposed while the node replaced its state, and its memory budget dereferenced the missing pipeline. | The batch waits. |
| Wrong clocks | 8511, 9243 | A node of five that resumed from a pause had fresh reports of only two peers. Two of those three clocks were wrong, and for one tick their median dated an entry, which expired an exception. | Every reading that a minority of wrong clocks leaves possible is a candidate, and the one that continues the agreed time wins. |
| Moves, and the four tests of the replication layer | None | | |

The test of wrong clocks had avoided two failed nodes for that very reason, in a comment. It now fails any minority. Of 3,300 such seeds two failed, through an outdated check:
an over-commit of a card and of its node had become one incident. The check now accepts that, if the alert has both on the same node.
On 96a7217, which has the fixes of the product, seeds 1 to 1,000 of whole cells and of moves pass.

Two mutants survived: a node that sends its new incarnation before it is synced, and admission that ignores the actions in parts of other clusters. Each now has a directed test.

## 10,000 seeds with lazy history, the follower's commit and ledgers outside the Go heap

On ee5dd2e, with assertions, all 10,000 seeds of each of the seven tests pass.

Of 88 mutants, 87 were caught. `checkpoint ignores the peer's truncated log` survived its directed test and 1,410 whole-cell seeds. We first guessed that the test had too little input, and then that it lacked an older file.
In fact it killed the third node just after that had answered a peer's checkpoint, and this last report confirmed the steps that the test meant to leave unconfirmed. The test now waits for a report without an answer, and catches the mutant.
