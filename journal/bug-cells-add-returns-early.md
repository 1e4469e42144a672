# After `cells add`, another cell accepted the added cell's cluster

- **Found by** a developer (a model), as a lead.
- **Symptom.** For 250 ms after the command, the default cell acknowledged an action of a running cell that had just been added. So did a cell that had been down
  during the command, until it reached the directory. Both cells then owned the cluster for good, and the added cell never joined.
- **Cause.** The command returned before the other cells had the added cell's clusters. The two assignments had one generation, so neither replaced the other.
- **Fix.** The command records those clusters, has every cell synchronize, and fails until all have them. If a cell assigns such a name before that, it keeps what it has
  acknowledged, and the addition is refused as for any name that the fleet has.
- **Tests.** `TestEveryCellKnowsTheClustersOfACellOnceItIsAdded`, `TestCellThatMissedAnAdditionKeepsAClusterThatItHasAcknowledged`.
- **Cost.** `cells add` of a cell with clusters fails while another cell is down. The cell stays listed, and joins when that one returns.

**A bug of that fix (open),** found by an independent tester (a model): the refused cell goes on acknowledging its own copy, and deleting the other cell's copy does not lift the refusal. Only deleting its own
does. Letting the directory reassign a deleted name was rejected and not built: the owner can acknowledge a new epoch meanwhile, which would be dropped. `stray_action_blocks_cells_add.py` is the expected failure.

A handover by the owner itself would avoid that race, but not a second defect: the alert of the stray action stays in the owner's feed, and the added cell would raise it again
when the source resends it. The handover would have to copy alerts into a cell that has not joined, beside its own verdicts, which no transfer does. No code was attempted, because a refusal is safer.
