# Moving a cluster with a two-phase commit

Release 0.1.0 imported a cluster through the target's control log, and made it live there at once. An independent check found three faults:

| Input | Result | Cause |
|---|---|---|
| The move is stuck after the import while a gap is open | The window is lost | The target's gap timer ran while neither cell accepted the missing action |
| A gap of 400,000 actions fills just before the move | Two pages, and one never resolves | The incidents left before the source had raised its last alert |
| A cluster with an open gap moves | `current` for 0.7 s | The target took the gap for a new one |

[docs/internals/formats/moves.md](../docs/internals/formats/moves.md) has the steps that replace it. The [directory](directory.md), cancellation and the early copy of the history came later.

## When the target's gap timer starts

| Option | Outcome |
|---|---|
| Adoption and ownership in one entry | The target accepts, but a client that knows only the source gets 503 until the source hears of it. The window can still be lost. |
| The source redirects first, and the target adopts afterwards | Reads go to a cell that has nothing yet, and a transfer that fails comes after the decision |
| Hold the timer until the first new action | One source that reaches the target starts the timer for another that does not |
| **Adopt fenced, decide in the source, then unfence** | Chosen. A fenced cluster has no timer, so a move can be stuck at any step. |

The result of the `unfence` also marks the move done in the target. With two entries, a crash between them either starts the timer while
actions are refused, or acknowledges actions that the fenced cluster ignores.

The other two faults needed nothing more. A `fence` is an input like any other, so its step follows the whole drain, and the incidents are a function of
the published results. The status forgets the ages of a cluster's gaps and heartbeats at each lifecycle result.

## How the state travels

The design of the new core copied the cluster's file to a majority of the target's nodes, outside any log, and let the others fetch it.
We dropped that before building it. A file outside the log needs its own answer in each of these places: a backup between the copy and the next
checkpoint, a replaced disk that counts as repaired once its log has caught up, a lagging node after its peers have deleted the file, and an export that replays the log.

So the state travels as entries of the cluster's action log, and the verdicts as commands of the control log, 512 KiB at a time with one in flight. What made
0.1.0's import slow for other clusters was the installation within one cut. Now the adoption is a large step of that cluster alone, and each part of the verdicts
is written as it arrives. The price is that the target keeps the compressed parts in memory until the adoption, for up to three attempts, and writes them twice.

A cluster of 100,000 pods moved in 96 to 97 ms, in 10 parts (three runs of `TestLargeLedgerMovesInSeveralParts` with that `podCount`: two cells of one node in one process, on a shared
machine). Real cells and busy clusters [pause much longer](growing-a-fleet.md#the-pause-of-a-move).

## Wrong guesses

- **The source dropped its copy last,** so that an empty replacement of a lost target could fetch it again. Seed 80 of the simulation ended with the move done,
  and with the ledger and the open incidents still in the source: it had failed after the target's commit, and the repeated request reached the target, whose call to
  the source was only best effort. It now drops before the commit, so a move that has steps left is always visible as `moving`.
- **A move's generation was the previous one plus 1.** Deleting a cluster takes a generation too. In the source that left the fence without effect. In the
  target it made an empty cluster look adopted, and the history would have been dropped. The source now asks the target first, which also refuses a move onto a live
  cluster before anything is fenced.
- **One staged attempt seemed enough.** A hedged request makes two nodes copy at once, and each would discard the other's parts.

## Evidence

- `TestRandomMoves` runs the real mover as coroutines in the deterministic simulation. Seeds 1 to 100 pass.
- `TestMoveResumesAfterCrashAtEveryStep` fails each call to a node, before and after it takes effect, and resumes in either cell.
- `TestGapOutlastsAMoveThatIsStuckAfterTheAdoption`, `TestMoveDuringADrainKeepsOneIncident` and `TestMovedClusterWithAnOpenGapIsNeverCurrent` are the three inputs above, the second with 40,000 actions.

## The lease moves too

A reread of the documented limits found that every move of a cluster with an agent lost a window. The lease stayed in the source, so the agent's next renewal failed in the target. It discarded its
buffer, found no cursor, and sent a snapshot. After a move back it found the cursor from before the first move. The fleet's tests sent without a lease, and so had not seen it.

Letting the agent carry its cursor would fail if it died during the move. The target now imports the lease when it prepares, once for each generation, and the source deletes it with the cluster.
A swap that commits after the move's record is not acknowledged, as for actions, since the export may lack it.
