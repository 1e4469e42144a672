# Nodes and quotas compared a pod with an intermediate state of its transaction

**Found by** a fixer (a model), as the remainders of two earlier fixes.

**How it showed.** A transaction that adds an `existing` pod, and binds and unbinds another, is a false `node-overcommit`. An `existing` pod that it unbinds again hides `capacity-shrunk`.
If a transaction or snapshot restates or removes a pod before its node's new unit, a quota at 6 of 4 is `safe`, or an unchanged excess alerts.

**Cause.** A shard marks a counter as charged when a `bind` exceeds the record that it replaces, and never takes the mark back. A `put_node` converts only the records that are still live.

**Fix.** The router logs the pods that an action changes. If it changes one twice, or a unit after a pod, the marks are computed again at its end, from each pod's first and last state in the final units.

**Test.** `TestTransactionBlamesOnlyRequestsThatStayRaised` and `TestQuotaConvertsPodsThatChangeBeforeTheirNode` in `internal/engine/ledger`, and `TestRepeatedChangesMatchModel` in `test/model`.

**Cost.** 48 bytes for each `bind` and `unbind` of a transaction while it is routed, and for each pod under a `put_quota` that a snapshot removes. The second comparison waits for the shards. Speed is not measured. No format changes.

**Regression,** found by an independent tester (a model). A pod that was bound, adopted and lowered in one transaction was `quota-exceeded`. It is now compared with its requests at the adoption: `TestTransactionLowersAdoptedPod`.
