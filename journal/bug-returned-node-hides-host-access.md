# A node that returns without its dedication exempts a privileged pod for good (open)

**Found by** an independent tester (a model).

**Symptom.** A dedicated node is deleted, and returns without a tenant. Its former tenant's privileged pod stays, and another tenant's pod joins it. Every verdict is `safe`, and the finding remains the warning `dedicated-host-access`.

**Cause.** `dedicateNode` takes the pods that a returning node finds for stale, because a node registers before it is labelled. That exemption lasts until the node's tenant changes.

**Fix.** None was tried. The exemption should end when another tenant's pod is bound there, but the tracker sees only pods with host access, and keeps no `uid` of a deleted node.

**Test.** `TestOpenBugs` in `internal/engine/ledger` has the expected failure.
