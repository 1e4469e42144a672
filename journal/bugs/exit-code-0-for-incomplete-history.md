# `config test` and `usage` exited with 0 for incomplete answers

**Found by** a tester, who compared the history commands with the status of real cells.

**Effect.** `config test` passed an export with a lost window, a cluster behind a gap, and a window across a move. `usage` succeeded without a removed cell's time.

**Cause.** Each had its own idea of what is checked: `config test` saw only the lost windows of an archive.

**Fix.** `config test` takes the export's unchecked window, the cluster's status, or the gaps of the recorder that `report` uses. `usage` exits with 3 if its sum omits a time.

**Tests.** `TestConfigTestFailsForActionsThatItHasNotEvaluated`, `TestUsageFailsWithoutTheTimeOfARemovedCell`.
