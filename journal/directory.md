# A replicated directory

Every node read the cell map from a file. An edit could give a cluster two owners, a new cell needed a restart of all nodes, a restored cell believed that it
still owned what had left, and a move whose command died stayed fenced. [docs/guides/cells.md](../docs/guides/cells.md) has the result.

## Who decides

| Option | Outcome |
|---|---|
| The directory leases clusters to cells | Rejected: every cell stops when the directory is down for longer than a lease |
| The directory decides every assignment and move | Rejected: no new cluster is checked and no move can be cancelled while it is down. A restored directory also loses decisions that only it had. |
| **The owner decides in its own log, and the directory must know before the new owner acts** | Chosen. Each record has one author, so copies merge without conflict and a lost directory is rebuilt from the cells. A restored cell needs only the directory. |

The price is one window: a move that is decided just as the directory fails pauses that cluster until it is back. Without the directory in that path, a restored source would have to ask each target.

## New clusters

The seed never changes, and only names the *home* that may assign a name. So the clusters of an upgraded fleet need no inventory: a home keeps each one of which it has a history.

The first design placed a cluster with an ordinary move of the empty cluster. That leaves a fenced cluster in the home for every name, and takes a dozen commits.
An assignment is now a record of generation 0, which needs no entry in an action log, and which clients of 0.1.0 already follow. No cell submits an action of a cluster
without a record, so no action races with the assignment.

Load was at first ledger memory alone, and now [includes the rate](growing-a-fleet.md#load). A burst of new clusters has no ledgers yet and would all go to one cell, so each counts as a cluster of the mean size.

## Restores

A restore draws a new cell ID, and a cell acknowledges only under the ID that its log has confirmed. Three details came from looking for a second owner:

- A message of the dead instance could reach the directory after the new one had been confirmed. The directory registers the new ID first, and refuses the old one from then on.
- Resuming the old instance's pending move could commit a state that the target had copied before the restore, without what the new instance has acknowledged. A restored cell cancels.
- A trial restore with the production file would have displaced the real cell. The directory calls the listed servers and compares the ID.

## Cancelling

A cancellation with the generation of its move would be a second "done" record of that generation, and a client that had seen a decision which a restore then lost could be redirected forever.
It takes the next generation, and reads as a move back. One procedure then serves a commit, a cancellation and a restore: the owner unfences at the record's generation, and the other cell fences and drops.

## History before the fence

| Option | Outcome |
|---|---|
| Copy it after the commit | Rejected: the target would have to refuse or forward reads, and a drain would have to wait for it |
| Compare digests of all blocks under the fence | Rejected: it still reads the whole history during the pause |
| **Copy the sealed blocks first** | Chosen. The two large tables are append-only, except after a dispute, so one version for each says what is left. |

The early copy has no record of a move to protect it, and its first part deletes what the target had of that cluster. So it is a compare-and-set on the target's import progress, and is tied to the source's cell ID.

## Draining

Appending a drained cell's alerts to another feed would repeat them for every follower. They are archived under their own cell and `seq`, so cursors stay valid.
A cell that is switched off cannot redirect, so a client that gets no answer asks the other cells for the map.

## Evidence

- `TestRandomMoves` runs assignments, moves, cancellations and the background loops in the simulation, with faults in both cells, and checks the number of owners throughout. Seeds 1 to 400 pass.
  It has no restore, no added cell and no drain; `test/cells` has those on real processes.
- A whole move of 100,000 pods took 157, 189 and 250 ms (`TestLargeLedgerMovesInSeveralParts` with that `podCount`, two cells of one node in one process, on a heavily loaded machine). The pause is a part of that.
- `TestHistoryIsCopiedBeforeTheFence` requires that less than a fifth of the verdict bytes of 203,000 actions travels after the first copy. [Growing a fleet](growing-a-fleet.md) has long histories and ten cells.

## Wrong guesses

- A plan moved a cluster only if the receiving cell stayed at or below the other. With clusters of almost equal size, five against three then stayed as it was. A move now has to gain half the cluster's size.
- `cells add` accepted any address. A cell that never answers can be neither drained nor planned around, so the directory now calls it first.
- Ties went to the first cell. Homes that assigned at the same time saw equal loads and all selected it, and the other cell of a test stayed empty. A tie now keeps the cluster in its home.
- The target of a cancelled move deleted the copied verdicts before its fence. The fence's result listed the epochs again, and the cell then answered queries about a cluster that it had never owned.
