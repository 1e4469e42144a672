# Several cells, and moving a cluster

Each cluster must have one owner at a time, although no cell may wait for another. A move must lose no acknowledged action and
repeat no alert, whatever crashes.

The steps below are those of release 0.1.0. [two-phase-moves.md](two-phase-moves.md) has the present ones.

## Who owns a cluster

| Option | Outcome |
|---|---|
| A directory cell | Rejected: its loss would affect every cell |
| The wrong cell forwards the request | Rejected: it doubles the decoding, and a dead cell would fill the others' buffers |
| A hash only | Rejected: a new cell would reassign clusters away from their history |
| A static file, overridden by moves in each cell's control log | Chosen |

The refusal carries the whole map, so a client needs no file and pays for one redirect. A sender keeps one queue for each
cell, and one more for a cluster that is moving; in a mixed batch, that cluster's 503 would hold up the others.

Nothing stops an operator from editing the file so that a cluster changes owner. The new owner could detect that only by
asking the other cells. The former owner can, and warns in its status.

## The fence

The hard case: a node admits a request, the move commits its fence and exports the cluster, and only then does the request
commit in a tenant log. Acknowledging it would lose it.

| Option | Outcome |
|---|---|
| A fence entry in every tenant log | Correct, but ingest would have to learn the outcome of each action, not only that its block committed |
| The move waits until every node has applied the fence | One dead node would block a move |
| Acknowledge only under the one-second proof of quorum, and wait that out | Depends on clocks, and one stalled tenant log would stop all acknowledgements |
| The source forwards late actions to the target | An obligation with no end |
| After the commit, read the control log linearizably and check the owner again | Chosen |

If that read shows no fence, the action was committed before the fence. After the fence, the move reads every tenant log's
commit index and seals only when a cut has covered them, so the export has the action. If the read shows a fence, the client
gets a refusal and sends the action to the target, where it is at worst a duplicate.

The second check compares the move's generation, not only the owner. A slow request could otherwise be admitted, be dropped
while the cluster was away, and be acknowledged after it had moved back.

The read comes after the commit, so it delays the acknowledgement and not the alert. It runs only with a cell map.

It was assumed to be nearly free. With 768 concurrent requests of one action, it cut throughput from 23,300-26,700 to
14,000-16,100 requests/s, because each finished read made the node recheck all waiting ones. Requests now share the next read
that starts. CPU of the whole cell for each request, in three alternating runs on 6 busy vCPUs of a shared AMD EPYC machine:

| Version | µs |
|---|---|
| One read for each request | 351, 379, 419 |
| Shared reads | 222, 267, 303 |
| No cell map | 229, 243, 282 |

## Alerts stay where they were raised

Importing alerts would give them a second `seq`, and every consumer of the target's feed would see them again. Marking them as
imported would have made each consumer responsible for skipping them. So verdicts move with their rules, alerts do not, and
the fleet's cursor is one `seq` for each cell. The cost is that an emptied cell has to run until its alerts are not needed.

## Resuming

A move has no progress record. Each step is a control entry that a generation number makes idempotent, so resuming is running
all steps again, on any node. The target asks its evaluator whether the import took effect instead of trusting its own
transfer, because two of its nodes can import concurrently. There is no cancellation: the source cannot know that a silent
target has not taken over. It checks that the target is ready before it fences.

## Evidence

- `TestMoveResumesAfterCrashAtEveryStep` fails each call to a node, before and after it takes effect, and resumes.
- `TestActionCommittedAfterTheFenceIsNotAcknowledged` runs the hard case. With the second check removed, it gets 200 and fails.
- `make test-cells`: ten cells of three processes with TLS, 10,000 actions/s delivered out of order, and 100 moves, 80 of them
  with a node or a whole cell killed at a random time. Every verdict and all 8,314 alerts matched the ground truth. It ran on
  16 vCPUs of a shared AMD EPYC machine with a load average above 100, so its times say nothing about a move's duration.
- With two cells and 500 actions/s on that machine, a cluster of about 6,000 actions moved in 114 ms, and in about 400 ms
  when a whole cell was killed and restarted meanwhile.

## Bugs found by running the manual's commands

- A cell that had never owned a moved cluster answered its alert filter with an empty list, which reads as all-clear. Only a
  present or former owner answers now.
- `plimsoll simulate` could not verify its alerts across cells.
- A move of a misspelled cluster succeeded silently. It still succeeds, since that assigns a new cluster, but says so.
