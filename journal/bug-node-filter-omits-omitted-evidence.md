# The filter `node` omitted alerts and incidents on many nodes

**Found by** an independent tester (a model).

**How it showed.** One snapshot over-committed six nodes. `alerts --node` and `incidents --node` were empty for the last two.

**Cause.** An alert has evidence for four subjects of a rule, and kept no node of the others. The same mistake was in three other places: a workload with host access named
the node of one pod, a resolved incident kept 16 subjects, and a storm dropped the subjects that share the key of a rule's group.

**Fix.** `omitted_evidence`, the evidence of a workload and an incident's record list up to 256 nodes. A full list matches every node, so the filter may include too much but
omits nothing. Silences do not read these lists.

**Tests.** `nodes_test.go` in `internal/engine/ledger` and `internal/alerting/incident`, and `TestIndexFindsTheNodesOfOmittedEvidence`.

**Cost.** Such alerts are larger, and a query by node reads two more index ranges. Alerts and incidents that were stored before have no list, and are still omitted.
