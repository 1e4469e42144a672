# `config test --since` passed a cluster that was in another cell

**Found** by a test of the operator's tools. A cluster broke the candidate's limit between a move and its return, and the command exited with 0.

**Cause.** It reported a move only with `--cluster`, and only for a cluster that had a ledger or an action left.

**Fix.** It reports every cluster that has moved, and exits with 3.

**Test.** `TestConfigTestFailsForActionsThatItHasNotEvaluated` in `test/cells`.

**Cost.** None.
