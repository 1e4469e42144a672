# A write to a pod's status ended its charges

**Found by** an independent tester (a model), on a real API server.

**Symptom.** After a client erased the conditions of a bound pod, reported a container with empty or partial `resources`, or erased the names of
generated claims, a later over-commit or release in use was `safe`. A decrease that the kubelet could not actuate freed its capacity.
A stale or erased `extendedResourceClaimStatus` raised false alerts.

**Cause.** The mapping derived the binding, the requests and the claims from status fields that any writer of the status can replace.

**Fix.** Each now has evidence outside the status, so the mapping is still a function of the stored objects:

- A pod is bound if `managedFields` has an owner of its containers and none of `spec.nodeName`. A label named `nodeName` no longer counts as one.
- Only CPU and memory, which can be resized, come from the status: the larger of the allocated and the actuated total, as in the scheduler of 1.37.
- Where the status names no claim, the pod's claims are those that were generated or are reserved for it.
- An extended resource whose claim is not allocated is charged to a node that lists it.

**Remaining.** A pod that was created with `spec.nodeName`, or whose `managedFields` were cleared, still lost its charge while its whole status was reset to `Pending`. [Retained values](bug-removed-value-ends-charge.md) fix that.

**Test.** `TestScripts/pod-status` in `internal/source/kube/adapters`, and the tester's cases in `test/kubernetes/testdata/cases`.
The script "granted decrease is not yet applied" expected the wrong verdict, and now expects `node-overcommit`.

**Cost.** The mapping's version is 9, so an upgraded agent sends one snapshot. Speed was not measured.
