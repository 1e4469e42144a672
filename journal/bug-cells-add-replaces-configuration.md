# `cells add` replaced a running cell's configuration unchecked

- **Found by** an independent tester (a model).
- **Symptom.** The fleet's lower retention deleted most of its alerts, and an over-commit of a formerly pinned limit was `safe`.
- **Cause.** The cell applied the fleet's configuration at its confirmation, without the checks of `config apply`.
- **Fix.** `cells add` refuses a cell with clusters until it has that configuration, apart from `fleet_limits`.
- **Test.** `TestCellWithClustersIsAddedOnlyWithTheFleetConfiguration`.
- **Cost.** One more step for the operator, and `config_digest` in a report.
