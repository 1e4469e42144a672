# Undoing a retirement while switching a rule on left a critical finding without an incident

**Found by** an independent tester (a model).

**How it showed.** `capacity-shrunk` or `release-in-use` was violated in a retired cluster while the finding's rule was off. One configuration undid both, and nothing paged.

**Cause.** The tracker left a rule that was off to the ledger, which had announced the condition already. It also ignored the findings that `release-in-use` has while `unallocated-claim` is off.

**Fix.** The tracker reviews such a rule too if the retirement, or the mode `record` of a rule that shares its condition, ends with it. It counts those findings.

**Test.** `TestFindingPagesIfItsRuleIsSwitchedOnAsARetirementIsUndone`.

**Cost.** None.
