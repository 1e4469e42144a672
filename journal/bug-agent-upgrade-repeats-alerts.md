# The agent's upgrade alerted again on standing violations

**Found by** an independent tester (a model).

**Symptom.** The first snapshot of an upgraded agent violated `counter-overcommit`, `network-unprotected` and `quota-exceeded`, though no object had changed.

**Cause.** The new agent restates shares in thousandths, states the ingress of each pod, and states a quota as a named counter instead of by tenant.

**Fix.** Shares are converted with their unit. A reported pod whose ingress becomes `open` is not a new one.
The quota is not fixed: its subject changes, and the ledger cannot tell which named counter replaces which part of a tenant's sum.

**Test.** `TestSharesFollowRenamedCapacityAndChangedUnit`, `TestStatingIngressOfReportedPodIsSafe`.

**Cost.** Not measured.
