# One fleet configuration blocked every later one

- **Found by** an independent tester (a model).
- **Symptom.** YAML under 1 MiB whose JSON is larger got 500, and so did each later `config apply --fleet`.
- **Cause.** The directory stored the JSON, which each cell then read with the limit for input.
- **Fix.** Such a document is refused before it is stored.
- **Test.** `TestFleetConfigurationThatNoCellCouldReadIsRefused`.
- **Cost.** None: `config apply` had the same limit.
