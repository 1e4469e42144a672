# A read that a move overtook was empty

- **Found by** an independent tester (a model).
- **Symptom.** Around `cells move`, the source listed no incidents and no status for a breached cluster, and answered 404 for its findings.
- **Cause.** The handlers checked the owner before the read barrier, during which the node applied the move.
- **Fix.** They check the owner again afterwards, as do verdicts, windows, the cluster's description and the console.
- **Test.** `TestReadThatAMoveOvertakesIsRedirected`.
- **Cost.** One more lookup in the cell map for each read. A list of a cluster's findings fails if that cluster moves before its end.
