# A bind that precedes its node is not checked (partly open)

**Found by** a model, in a review of the documented limits.

**How it showed.** A `bind` on an unknown node was `safe` at any size. The node's first `put_node` was then only the warning `capacity-shrunk`, and with a `uid` it was `safe` too.

**Cause.** The first limit counted as a lowered one, and a first `uid` as a replacement whose pods are stale.

**Fix.** The ledger marks an unknown node on which a `bind` places a pod. Its first `put_node` is a `node-overcommit` if the pods do not fit, as a `put_pool` is evaluated for pending entries.
The pods of a snapshot, and `existing` or `admitted` ones, set no mark.

**Test.** `TestFirstPutNodeIsEvaluatedForEarlierBinds` in `internal/engine/ledger`, and `test/model`. The conformance case `node-first-published-below-usage` and `testdata/pods.txt` now expect `node-overcommit`.

**Cost.** A new checkpoint record, `unchecked request`, which earlier commits cannot read. A node that is deleted, gets a late `bind` and returns smaller now raises a critical alert.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

**Remaining.** The `bind` itself is still `safe`, and nothing alerts if its node is never published. A pinned limit cannot apply either, because only the node states the unit of the requests.
A limit of 0 was rejected: it is a false critical alert for every pod that fits. A true verdict needs a rule for unknown nodes. `TestOpenBugs` in `internal/engine/ledger` has the expected failure.

**Regression,** found by an independent tester (a model). The mark was one bit for the node, so any small or finished pod made the first `put_node` a critical alert for snapshot and `admitted` pods, and a resize set no mark. It is now kept by pod and resource, and ends with the pod. `TestFirstPutNodeBlamesOnlyLiveUncheckedRequests` shows it. Record 26 changed, so a checkpoint of the first fix that holds one no longer opens; no release wrote it.
