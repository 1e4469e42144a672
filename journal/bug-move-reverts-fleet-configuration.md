# A move returned a cluster to the former fleet configuration

- **Found by** the tester of the operator's tools.
- **Symptom.** Just after `config apply --fleet` removed an exception, a moved cluster's over-commit was `safe` in the target, in 4 of 8 moves. After the first such command, the target's former retention deleted the moved verdicts.
- **Cause.** With one configuration a move compares no settings, and the target applied it only at its next reconciliation, up to 250 ms later.
- **Fix.** The target synchronizes with the directory and applies the configuration before it copies verdicts, and again after the source's fence.
- **Test.** `TestTargetAppliesTheFleetConfigurationBeforeItCopiesVerdicts`, `TestTargetAppliesAFleetConfigurationFromJustBeforeTheFence`.
- **Cost.** One more request to the directory during the pause.
