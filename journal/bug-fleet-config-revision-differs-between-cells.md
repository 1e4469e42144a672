# `config apply --fleet --revision N` can undo a later change (open)

- **Found by** an independent tester (a model).
- **Symptom.** Cell a had one more local apply than b. N is read at a, somebody changes the fleet's configuration, and the apply goes to b. It exits with 0, and the other change is gone.
- **Cause,** from the tester's reading of the code: `ShareConfig` compares N with the cell's own counter.
- **Fix.** None. No code was tried, for lack of time.
- **Test.** `fleet_config_revision_differs_between_cells.py` is the expected failure.
