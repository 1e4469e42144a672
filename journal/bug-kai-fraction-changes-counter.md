# A KAI fraction changes its counter with the node's label (open)

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A node with a share in MiB registers again, and a fraction binds before its memory label returns. The over-commit is only a finding.
Also, a paged over-commit of fractions resolves and pages again when the label arrives or the node is deleted.

**Cause.** Without the label a fraction charges a counter of the family `fraction`, and with it one of the family `device`. The move comes with the node's new `uid`, so the new pod counts as stale.

**Fix.** None was built. Using the former node's memory would be wrong for a replacement machine.

**Test.** The expected failure "KAI fraction over-commits a card before its node's label returns" in `internal/source/kube/adapters/testdata/open-bugs.txt`. That of the repeated page is in `open-activation-bugs.txt`.
