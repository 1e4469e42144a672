# A status that omitted the CPU freed it

**Found by** an independent tester (a model).

**Symptom.** A container's status reported memory but no CPU. A later binding that exceeded the node's CPU was `safe`.

**Cause.** Any non-empty list in the status counted as the whole grant. The same held for omitted memory, for `allocatedResources` and for the pod-level status.

**Fix.** An omitted request is taken from the spec, as for an empty status. It does not count as granted, so a resize that adds a first request raises no alert.

**Remaining.** While `PodResizePending` is set, an omission still read as 0: the object then equals that of a pod whose first request of that resource is refused. [Retained values](bug-removed-value-ends-charge.md) fix that.

**Test.** The last four scripts of `TestScripts/pod-status` in `internal/source/kube/adapters`. Three fail without the fix; the fourth guards against a false alert.

**Cost.** A new mapping version, so an upgraded agent sends one snapshot. Speed was not measured.
