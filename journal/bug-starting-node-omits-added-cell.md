# A restarting node answered for a fleet without its added cells

- **Found by** an independent tester (a model).
- **Symptom.** For about 0.2 s the fleet read `current` and had no alerts.
- **Cause.** Until its state is loaded, a node's cell map is the seed file.
- **Fix.** Fleet queries get 503 while the node loads its state, or is not ready although its cell is. In the other cases the answer names its cell as unavailable.
- **Test.** `TestNodeThatLagsBehindItsCellAnswersNoFleetQuery`.
- **Cost.** Clients ask another node for that time.
