# A restored cell judged its first actions by the configuration of its backup

- **Found by** an independent tester (a model).
- **Symptom.** An over-commit under a rule that the fleet had switched on was `safe`.
- **Cause.** The cell was confirmed before it applied the fleet's configuration.
- **Fix.** It applies the configuration first.
- **Test.** `TestCellHasTheFleetConfigurationOnceItIsConfirmed`.
- **Cost.** None.
