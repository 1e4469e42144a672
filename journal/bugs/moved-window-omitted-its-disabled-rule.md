# A moved window omitted its disabled rule

**Found** by a test of the operator's tools, in 3 of 3 runs. After a move from a cell of release 0.2.0, a window whose rule had been off read plain `clear`.

**Cause.** The history of disabled rules started only at the step that activated it. An arrival has no such step, and a fenced cluster skips it.

**Fix.** An unfence compares the feature version with that of the configuration which the ledger last had.

**Test.** `TestRuleHistoryStartsWhenAClusterOfRelease020IsUnfenced` in `internal/engine/cluster`.

**Cost.** It needs feature version 4 in the target.
