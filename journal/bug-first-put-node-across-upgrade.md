# Across the upgrade, a node's first `put_node` is only a warning (open)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A pod is bound under 0.1.0, and its node is first published after the upgrade, too small for it. That is `capacity-shrunk`, as in 0.1.0, and not the critical `node-overcommit`.
- **Cause,** from reading the code. [The verdict](bug-bind-precedes-node.md) needs `unchecked request` records. A checkpoint of 0.1.0 has none, and `internal/migrate/ledgerv2` adds none.
- **No code was tried,** for lack of time. Marking every pod of an unknown node would include those of a snapshot, which has caused false critical alerts before.
- **Test.** `upgrade_demotes_overcommit_of_unpublished_node.py` in `test/knownbugs` is the expected failure.
