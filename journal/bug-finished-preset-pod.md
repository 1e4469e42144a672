# A pod with `spec.nodeName` whose first status was its last was never checked

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A tenant's privileged pod was created on another tenant's node, and its first committed status was `Succeeded`. There was no alert.

**Cause.** Such a pod is bound from its admission until its end, and no commit lay between the two.

**Fix.** If a pod goes from unadmitted to finished and has run, that commit binds it without charges, claims or ingress. The next commit of an object without a namespace unbinds it.
One transaction with both would be `safe`, because it is evaluated at its end. An unbind in a tenant's commit could be a `cross-tenant-write`.

**Test.** `preset-pods.txt` of `TestScripts` in `internal/source/kube/adapters`. Its first two scripts fail without the fix.

**Cost.** The finding outlasts the pod until that commit, usually a Node's status. The agent keeps each finished pod in memory, as it does running ones. Speed was not measured.
