# A claim that was created after its pod's binding was never linked to the pod

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A scheduler bound a pod just before its claim existed. The `unallocated-claim` finding never cleared, and a later release under the running pod was `safe`.
If the claim came from a template, the binding did not alert either. A claim that was deleted and created again before the pod's admission had the same effect.

**Cause.** At another object's commit, a pod's `bind` kept its previous claims, so that a released claim stays listed. But the mapper stored the new body as sent, so no later commit sent the claim's UID.

**Fix.** A commit that gives a pod a new claim sends it. Until that claim is allocated, the pod keeps the ID of the absent claim as a retained value, so the condition alerts once.
A pod that is bound before any of its claims is generated lists `NAMESPACE/POD-*`.

**Test.** `late-claims.txt` of `TestScripts` in `internal/source/kube/adapters`. Four of its scripts fail without the fix.

**Cost.** One retained value for each such pod, between the creation and the allocation of its claim. If it does not fit in the lease, the creation alerts a second time.

**A bug of that fix,** found by an independent tester (a model): a running pod whose claim was deleted was linked to a new claim of the same name.
A running pod now keeps its claims, [also in a snapshot](bug-snapshot-links-replaced-claim.md).

It also missed [a second template](bug-second-template-without-claim.md).
