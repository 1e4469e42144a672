# A lost permission raised false and repeated alerts

**Found by** an independent tester (a model), on a real API server.

| Symptom | Cause | Fix |
|---|---|---|
| While claims were unreadable, a deleted claim paged as `dedicated-resource` and `namespace-takeover`. | The ledger keeps claims through a gap. A gap names whole rules, and naming these would stop their checks of nodes and pods in every cluster without DRA. | If a gap names `device-conflict` and `unknown-device`, pools and namespaces without pods raise no such alert. What still holds at its end is activated. |
| While slices were unreadable, an allocation that fitted paged as `counter-overcommit`, and as `capacity-inflated` afterwards. | It was charged against the stale inventory. | The same, and the agent states no claim until it can read the slices. |
| After a gap of policies or claims, a standing `network-unprotected` or `release-in-use` alerted again. | The agent restated each pod as closed and without claims, so the next snapshot changed it back. | During such a gap a pod stays open, and keeps its claims. |

**Failed attempts.** Muting, in the snapshot that ends a gap, each condition that was reported before it fixed only `network-unprotected`, and hid pods that became unprotected meanwhile.
Holding back a takeover only at its action was refuted by the model test: the review after a restart activated it. The condition now stores `device-conflict` as the rule that decides its report.

**Remaining.** [Named counters](bug-coverage-gap-repeats-counter-alert.md) still alert again.

**Test.** `TestScripts/permissions` in `internal/source/kube/adapters`: seven of its ten scripts fail without the fix. The model has the same rules, and its generator draws such gaps.
Three of the tester's four scripts pass. The fourth waits for a verdict of the allocation during the gap, which no longer is an action.

**Cost.** A real violation by a claim during either gap is reported only at its end. Own rules and fleet limits see no new claim while slices are unreadable. Speed was not measured.
