# Findings were empty during a move

- **Found by** an independent tester (a model).
- **Symptom.** Without any fault, a follower of the source listed no findings for a cluster with a standing over-commit.
- **Cause.** A node can evaluate the `drop` before it applies the decision, which is in another log. The scan took the missing ledger for one without findings.
- **Fix.** A dropped ledger has its own error, which gives 503.
- **Test.** `TestReadOfADroppedLedgerIsUnavailable`.
- **Cost.** A list of the cell's findings can fail during a move.
