# What the cell cannot know: lost entries, late writes and unevaluated input

Three faults had one form. A decision needed a fact that is not in the log.

## Receivers know more than a restored cell

The tracker first noticed a restore by comparing the cell's ID with the one in its state. That missed a backup of 0.1.0, whose state has no ID, and a forced
recovery, which keeps the ID. Writing the ID during the migration was rejected: nodes migrate from different checkpoints, and must reach one state.
The log now draws an ID for each loss, and any node that has one proposes it until the tracker has it.

An incident that opened after the backup is then unknown. Alertmanager can be asked for it, and a webhook cannot.

| Option | Outcome |
|---|---|
| An incident that tells people to clean up | They restored the cell, so they know. It resolves nothing. |
| A committed event for each cluster | Clusters that were created after the backup have no state to put it in. |
| The leader lists the open incidents of each current cluster | Chosen. The message states a fact, so repeating it is harmless and it needs no cursor. |

It waits until the cluster has been current for 90 s. With less, a resent warning could reopen after its 60 s delay under a `webhook-id` that the receiver had just closed and would drop.
A receiver that ignores the message still keeps the incident open.

## A write without a revision

A closed connection was the only sign that a client had given up, and behind a proxy it never arrives. A redirect to `?revision=N` would prove that the client still waits,
but `curl` without `-L` would then succeed and apply nothing. Refusing every such write after a stall would fail scripts after each election.
The first fix refused them only after the node had learned of a change more than 500 ms late, by its own proofs. That left a request which is delayed on its way to a healthy node:
no node can tell it from a new one, so it applied over a newer configuration. Silences, closures, pins, cells, moves and a forced recovery had the same fault,
because the node read the revision on the client's behalf. A late forced recovery could have ended a later wait, and lost data.

| Option | Outcome |
|---|---|
| Require the parameter | Safe, but breaks the first configuration of every script of 0.1.0 too |
| A deadline in each request | Needs the client's clock to agree with the cell's |
| A missing parameter means revision 1, and a refusal reports the current one | Chosen. Only a client that still waits can repeat the request. It needs no endpoint for each kind of revision, and the guard's timers are gone. |

It costs a round trip for each write. A node that waits for recovery has no log, so its revision is its time, valid for 10 s.
A change of the members or a move that changes nothing takes no revision, so it does not cancel an earlier request that is still under way. An edit of the cell map does.

## Reservations

Peak resident memory of the largest of three nodes, with `--memory-limit` 3 GiB and 6 cores each, through a crash and a replay. One run each on a machine with a load average near 45
(`go test -tags faults ./test/faults -run 'TestLargeInput/.*Cond'`):

| Snapshot | Outcome | Peak | Another cluster's p99 |
|---|---|---|---|
| 1M pods, each with an unallocated claim | Evaluated | 1,475 MiB | 87 ms |
| 50,000 pods with 50 each | Evaluated | 1,882 MiB | 344 ms |
| 400,000 pods with 50 each | Refused at 2.6M listings | | 86 ms |

A listing used to reserve 56 bytes, which would have admitted the third. Reserving a condition for each request of a pod too, or eight ancestors for each amount of a charge,
would by calculation refuse ordinary snapshots of a few hundred thousand pods. So ancestors are reserved once for each action. [A later change](memory-admission.md) covers the rest.
