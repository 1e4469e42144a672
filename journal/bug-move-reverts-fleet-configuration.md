# A move returned a cluster to the former fleet configuration

- **Found by** the tester of the operator's tools.
- **Symptom.** Just after `config apply --fleet` removed an exception, a moved cluster's over-commit was `safe` in the target, in 4 of 8 moves. After the first such command, the target's former retention deleted the moved verdicts.
- **Cause.** With one configuration a move compares no settings, and the target applied it only at its next reconciliation, up to 250 ms later.
- **Open.** A guard was written and passed its tests, but too late to be included. No attempt failed.
- **Test.** The expected failure `move_reverts_fleet_config.py`.
