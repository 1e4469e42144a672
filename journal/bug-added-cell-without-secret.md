# An added cell without the fleet's secret takes clusters, and pages nobody (open)

- **Found by** an independent tester (a model).
- **Symptom.** An empty cell that lacks a receiver's signing secret joins a fleet with one configuration, and a cluster moves there. An over-commit gave no page in 15 s, and the cell's status had no warning.
- **Cause,** from the tester's reading of the code: `checkJoiningConfig` skips empty cells, and `applySharedConfig` checks no secret.
- **Fix.** None. No code was tried, for lack of time.
- **Test.** `move_to_added_cell_without_secret.py` is the expected failure.
