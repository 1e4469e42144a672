# A hot standby, and changes of the mapping without a lost window

## The problem

Measured with release 0.2.0 on a real API server:

| Fault | Result |
|---|---|
| The holder is killed, paused or drained | Pages after 7.9 to 8.7 s, 8.3 s and 4.3 s. The standby waited 5 s and then loaded the cluster. |
| The cell is unreachable for 150 s, and the standby reconnects first | 264 of 301 violations never paged. The standby sent a snapshot, and the former holder discarded a complete buffer. |
| The same outage, and the holder is replaced | 287 of 300 never paged. |
| The mapping changes, and the former holder was killed | A lost window. |
| A node has not applied a takeover | It accepts the former holder's request. |

The first three have one cause: only one agent had the commits, and nothing preferred it.

## One follower for both roles

Every agent runs one follower into one outbox, and frees a chunk only when the cursor in the lease has passed it. The lease decides only who sends, and who may
append a snapshot. A takeover or a loss of the lease then changes no buffer. A second watermark, as for an archive, is one more condition in `discardDelivered` and `alignWithCursor`.

An earlier prototype had rejected two agents that both send: they diverge at each snapshot. So a standby starts from the stored cursor, and starts again when the cursor names another snapshot.
Release 0.2.0 does not name its snapshots, so each chunk also lists its versions, and the standby compares the stored version with its own at that revision.
I first planned one entry for each commit, to cut the buffer exactly at the cursor. That would have nearly doubled its memory. Sending the start of a chunk again is harmless.

## Detecting a silent holder

| Option | Outcome |
|---|---|
| Renew and poll through the log ten times a second (the prototype) | 1.6 to 2.0 s to the alert, but 20 commands a second for each cluster. |
| Pings that a node keeps in memory | Not built. Behind a load balancer, the two agents can reach different nodes, and the standby would see permanent silence. Pinging all nodes costs 12 to 15 requests a second for each cluster. |
| Pings between the agents | Not built. It needs a route between pods, and an open port by default. |
| Take over when one's own action is overdue at the cell | Not built. Two agents' bookmarks are up to 0.9 s out of phase, so the timeout would exceed 1 s. |
| **Renew twice a second, and poll with a linearizable read** | Chosen. The standby's poll was a command, so two agents commit two a second, as before. A single agent commits two instead of one. |

The standby sleeps for 400 ms after a renewal, and then polls every 100 ms. It counts polls and not time, because a poll waits for an election just as a renewal does.
With two polls instead of five, or with a holder that retries a failed renewal only at its next turn, the simulated elections of `TestElectionCausesNoTakeover` moved the lease.

`BenchmarkTakeover` repeats each fault ten times, with Kubernetes 1.34.3 and 1.37.2, on a machine of 32 cores with a load average of 30 to 110:

| Fault | Slowest page, 1.34; 1.37 | Takeovers |
|---|---|---|
| None | 1.58 s; 1.61 s | 0 |
| Holder killed | 2.02 s; 2.03 s | 10 |
| Holder paused | 2.06 s; 2.04 s | 10 |
| Holder drained | 1.71 s; 1.74 s | 10 |
| Leader of the cell killed | 1.54 s; 1.52 s | 0 |
| Leader paused | 1.52 s; 1.52 s | 0 |
| Holder and leader paused together | 2.06 s; not run | 10 |

An earlier run, timed to the alert on the feed, had 2.20 s for a pause. The floor is the 1.6 s of the bookmarks. With both outages of 150 s, 0 of 282 and 0 of 284 violations were lost.

A holder that renews but cannot read its cluster says so in the lease, and a standby that is ahead takes over. On paper, the first draft livelocked on a large cluster:
a holder that loads a snapshot looks stalled, and its successor must load the same snapshot. So loading one is no stall.

## Preferring the agent that has the commits

A new agent cannot know whether another one is alive and cut off. It takes the lease as before, but announces a snapshot that would end a lost window, and waits, while it buffers later commits.
An agent that is ahead of the cursor then takes the lease back. The wait is 30 s after an outage or a silent holder, and 2 s otherwise. An unbounded wait would leave a cluster unchecked for good after its only agent died.

My first test of a holder that has missed commits passed without the wait, because its holder had not missed any. The corrected test then failed with the wait too: it covered only a takeover, and not the end of an outage.

## A changed mapping

The cursor had the flags. It now also has the feature version, Kubernetes' version and the unreadable kinds, so a successor reproduces the former mapping and continues the chain until a version is unused.
At feature version 2 the mapping, the followed kinds and the fingerprint equal those of release 0.2.0, so that covers the upgrade too.
In a single comparison, both releases mapped all adapter scripts of 0.2.0 to the same 7,934 lines of actions, snapshots and histories.

A revoked permission cannot be reproduced. Two designs were weighed:

| Option | Outcome |
|---|---|
| Commit each takeover in the cluster's log, and let a snapshot carry the changes of its own version | Not built. It changes the block format, the cluster's state and the ledger, and does not work in a cell of release 0.2.0. |
| **Start the next epoch with a snapshot at the last evaluated version** | Chosen. An epoch already takes over the ledger, can use any version, and keeps late requests of the former one from being evaluated. |

The cost is a new name for the cluster's later actions. An alert repeats if the cell evaluates an action of the former holder after its successor has chosen that version.

### Snapshots that meet an outage

Scripts with real processes combined two faults each, and compared the alerts with the committed violations.

| Faults | Missed | Cause | Change |
|---|---|---|---|
| The cell is unreachable, and the API server too for 18 s | 547 of 561 | Releasing the lease stopped the follower, and the next one needed the stored cursor. | The agent keeps its outbox, as after a loss of the lease. |
| A permission is granted during an outage, and a new agent reconnects first | 296 of 378 | A former holder drops its first snapshot and all that follows. | A holder that is cut off acts as a standby, and a snapshot that starts an epoch is kept. |
| The holder dies just after a snapshot, and the own counters change again | 56 of 184 | An unfinished snapshot of another mapping counted as lost history. | It starts the next epoch, unless that would hide a lost window. |
| An outage begins during a snapshot, and the holder dies | 330 of 372 | The standby waited for the end of that snapshot. | In an outage it builds the snapshot itself. That does not help if the holder's last renewal follows the standby's last poll. |
| The standby lacks a permission of the holder, which dies during an outage | 302 of 332 | Its epoch starts at a cursor that the holder has passed. | None. |

The first script at first compacted etcd every 10 s, so its 18 s lost history with the fix too. With 35 s it missed none.
For the second, rewriting the buffered actions into the next epoch was rejected: it would use an epoch even where the former mapping can be reproduced.
For the last, a newer cursor was rejected. The holder still passes it in a busy cluster, and where it does not, the alerts since its last renewal repeat although the store may still have the history.

## Fencing

A node now checks the holder after a linearizable read of the control log. An accepted request was therefore complete before the takeover, so its versions are at most the store's revision
that the successor reads afterwards. That holds without any clock. It adds a ReadIndex to each request of an agent, which concurrent requests share.
Nodes of release 0.2.0 lack that check, so the successor still waits out the former holder's 3 s before it reads the revision. Only snapshots wait for that.
