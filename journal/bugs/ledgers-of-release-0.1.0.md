# Ledgers of release 0.1.0 lack facts that later verdicts need

**Found by** testers (models). It is still open, and has no exact fix.

Each pair of histories leaves the same ledger under 0.1.0, byte for byte, and needs different verdicts afterwards. The tests in `first_release_test.go` of the ledger compare the bytes. The logs that would tell them apart are truncated.

| One history | The other | The action that differs | Test |
|---|---|---|---|
| A pool's limit fell while it was idle. | It fell under its claims. | Use above the lower limit after a raise is `capacity-inflated` only in the first. | `TestIdleAndChargedFallOfALimitLeaveEqualBaselinesInTheFirstRelease` |
| An unprotected namespace changed its tenant. | It kept it. | Its next pod is `network-unprotected` only in the first. | `TestNamespaceThatChangedItsTenantLeavesEqualStateInTheFirstRelease` |
| A namespace without an owner got one. | A system namespace did. | Its pods break another tenant's dedication only in the first. | `TestAdoptedAndSystemPodLeaveEqualStateInTheFirstRelease` |
| A `bind` put a pod on an unknown node. | A snapshot listed it. | A first limit below it is `node-overcommit` only in the first. | `TestFirstLimitAfterTheUpgradeStatesBothHistories` |

No test compares the other triggers. A clamped charge stands for every larger one, and the agent of 0.1.0 stated neither a device's UUID nor the slice of a counter set.

`unchecked` would be the exact answer, and needs a mark from the conversion. Releases 0.2.0 and 0.3.0 converted without one, so their ledgers cannot tell these records from later ones. Marks for a cell that is upgraded directly from 0.1.0 were not built.
