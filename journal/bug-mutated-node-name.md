# A pod whose `spec.nodeName` was set by mutating admission paged at its creation

**Found by** an independent tester (a model), on a real API server.

**Symptom.** An admission policy set `nodeName`, and the kubelet rejected the pod. Its creation was a critical `node-overcommit`.

**Cause.** Admission runs after the field manager, so no manager owns the field. The object then equals a scheduled pod whose conditions were erased, which is charged.

**Fix.** A binding never creates a pod. So the mapper retains that a pod was created with an unowned `nodeName`, until the kubelet admits or rejects it.

**Remaining.** An agent that has not seen the creation cannot tell the two apart, and charges the pod. After its admission, the pod's host ports and its place in a snapshot are blamed on a scheduler.
Retaining the fact for the pod's whole life would fill the lease.

**Test.** `mutated-pods.txt` of `TestScripts` in `internal/source/kube/adapters`. Both scripts fail without the fix. `TestOpenBugs` has the host port as an expected failure.

**Cost.** Nine bytes of the lease for each such pod that waits for its kubelet. From about 155 of them there is a coverage gap, and beyond 170 a pod is charged at its creation.
