# A node that returned without its dedication exempted a privileged pod for good

**Found by** an independent tester (a model).

**Symptom.** A dedicated node is deleted, and returns without a tenant. Its former tenant's privileged pod stays, and another tenant's pod joins it. Every verdict was `safe`, and the finding remained the warning `dedicated-host-access`.

**Cause.** `dedicateNode` takes the pods that a returning node finds for stale, because a node registers before it is labelled. That exemption lasted until the node's tenant changed.

**Fix.** An action that puts another tenant's pod on the node ends the exemption, if the node is live after it. That action violates `host-access`. Pods of the same tenant or of none, and restated pods, do not end it. Nor does a pod that was there before the return, which was a `dedicated-resource` violation.

**Rejected without code.** Ending the exemption at the return would page for every node that is labelled after it registers. Scanning a node's privileged pods at each `bind` would be quadratic, so the tracker counts them by node and tenant.

**Test.** `TestPodOfAnotherTenantEndsHostAccessExemptionOfReturnedNode` in `internal/engine/ledger` fails without the fix. The adapters' `isolation.txt` has the case for Kubernetes, and `test/model` has the same decision.

**Cost.** Two counts in memory for each dedicated node with a privileged pod, and then one lookup for each `bind`. No format changes. The ledger keeps no `uid` of a deleted node, so it also alerts on a replacement machine to which the old pod is still bound. A replay of such an action from an earlier commit gives another verdict.
