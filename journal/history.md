# Past holders and usage

## Problem

A trial as a new user could not answer "who held this GPU on Tuesday at 03:12?", or a dispute about GPU-hours. An export encodes its ledger opaquely.
The path from commit to alert had just been tuned, and was not to become slower or change a verdict.

## Options

| Option | For | Against |
|---|---|---|
| Emit an interval from the ledger at each release, into a store of its own | Lookups in milliseconds, and months within a small size limit | Work for every action on every node, a new stored format with a feature gate, and a new part in checkpoints, catch-up and moves |
| Derive intervals in the background from the log | The same lookups, off the path of an alert | A second evaluation and a second copy of every ledger at all times, and the same new format |
| Replay checkpoints and logs when asked | No work and no byte stored until someone asks. Every node and the archive have the input already. | A question costs its replay, and the reach without an archive is that of the logs |
| A separate model of holders, fed by the actions | Faster than a ledger | Frozen charges, pending entries, adoptions and conversions would be written twice, and could disagree with the alerts |

Only the third was built, so the others have no numbers. It was the one that could be finished without touching evaluation or a stored format.

## Design

`engine/offline/intervals` has two observers of a cluster's replay. The archive's dispatcher runs them, on a node over its own checkpoints and logs, and in the command over the archive. Charges are always read from the ledger.

- `HolderSearch` notes one time for each step until the moment, and then lists the holders. Their start versions are the stamps that the ledger keeps for evidence, so a start is known even if it precedes the history.
  After the moment it splits a step only at an action that names an open holder, and it stops once all have ended.
- `Recorder` keeps the selected holders. After each step it reads again those that the step named, and those of a republished node or pool. A snapshot or an adoption reads all.
- The present is read from the live ledger if at most 1,000 objects have to be examined, and otherwise from a thawed copy of a frozen view. The cluster pauses for no more than that.
- A time is that of the log entry whose steps evaluated the action. An action's own `time` is optional and can be wrong. The time of arrival would let a pod end before it starts, because actions arrive in any order.
- A cell counts a cluster until its fence, and the next cell from the unfencing. Counting until the drop would count some time twice.

## What went wrong first

- The search stopped as soon as no holder was open. An empty answer inside a lost window then had no warning, because the window is declared only with the snapshot that ends it. It now runs until the ledger has advanced once more.
- On a cell that still had all its logs, `usage` for a time before the cell existed was an empty report. It is now an error with the oldest time. In a fleet the client decides that, because one cell can be younger than the others.
- A test tried to expire history with a tiny `--history-size`. A small log is not truncated, so the node still answered. The test now restores the node.

## Checks and numbers

The tests compare charges, starts, ends and resource-hours with the simulator's ground truth, for two presets with all bugs and with snapshots.
On a running node, the usage of a time equalled the sum of its two parts to 3e-16 for three splits, and the present holders equalled those replayed for the same version, byte for byte.

One run each, on one node with `GOMAXPROCS=2` on a machine that other work overloaded, after 5 s of a tenth of the reference fleet at 20,000 actions/s. The times include the start of the command.

| Question | Time |
|---|---|
| The 36 holders of one node, now or at a past version | 0.23 s |
| All 30,324 holders of the largest cluster, now or at a past version | 0.9 to 1.0 s |
| Usage of that cluster's largest holder of claims, in all 6 clusters | 1.1 s |

The effect of a running question on the latency of alerts was not measured, nor was a full history.

## What is missing

- **`holders` in 1 s from the archive.** It still replays from a checkpoint. The [index](archive-index.md) has no versions, and is sorted by tenant, so it would not give the same answer.
- The holders of named counters, a search of the archive by version, and the archive through the API and the console.
- Faults during a question are tested only as a restart and a restore before it. The deterministic simulation does not run these reads.

## Two later fixes

**Units without a node.** A request has the unit that a node states. With no node in the ledger, 500 thousandths of a core counted as 500 cores. The same `bind` means cores from one source and thousandths from another,
so the information does not exist. Remembering a deleted node's units would make the answer depend on where a replay starts. Such amounts now have a row of their own with the unit `unknown`.
A pod on an unknown node also kept its old units when the first node appeared or the last was deleted, because no action named it.

**A lost window that ends later.** Only the snapshot at its end declares it, and the replay stopped an hour after the query. Any fixed time has that fault. A `Continuation` now reads on, through the index where there is one,
for just the clusters that have had no action or current heartbeat since. For a healthy cluster, the first replay's 5 s of look-ahead settle it, in place of an hour.

## The console's view

It replays four minutes around a moment, and reads the holders and the counters of one node or pool whenever an action names one of them. The limits come from the ledger, so they are those of the alerts.
The page asks every 750 ms, so the server keeps 8 results, each for at least ten times as long as its replay took. Its cost at the reference load was not measured.
