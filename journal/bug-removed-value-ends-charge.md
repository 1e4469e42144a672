# A value that left the store ended a charge

**Found by** independent testers (models), on a real API server.

| Trigger | Symptom |
|---|---|
| A client reset the status of a pod that was created with `spec.nodeName`, or whose `managedFields` were cleared | A later over-commit of the node was `safe`. |
| A container's status omitted its CPU or memory while a resize was pending | The same |
| A PodGroup of Volcano or KAI was deleted before its pods | A later excess of the queue was `safe`. |
| A node lost the label `nvidia.com/gpu.memory` under KAI's shares in MiB | A later over-commit of the card was `safe`. |
| A claim was deleted in use | The pod's next commit alerted again, because it listed the claim by name instead of by UID. |

**Cause.** The mapping was a function of the stored objects, and in each case they no longer held the fact. Two earlier fixes looked for other evidence in the object, and found none for these.

**Fix.** An index of the mapping can be retained: a key keeps its last value while it has readers and no publisher. Only such values are history, so there are normally none.
The lease's cursor stores them, and a successor sends the same actions. A value is taken from before the commit, because later ones depend on the order of evaluation.

An independent tester (a model) showed that a first version kept the CPU of a waiting container after its decrease, which was a false `node-overcommit`. A status without any resources is now restored only for a running container.

**Remaining.** The lease holds 1,536 bytes of values, and a coverage gap says when they are nearly used up. A value that was removed before the agent's first start, or in a lost window, is unknown:
no object shows it, which `TestOpenBugStatusResetBeforeFirstStartEndsCharge` has as an expected failure.

**Test.** Nine scripts of `TestScripts` (`pod-status`, `queues`, `cards`) in `internal/source/kube/adapters`, which fail without the fix; `TestRetainedValuesAreBoundedAndKeepTheOldest`;
and three cases in `test/kubernetes/testdata/cases`. The property test of restarts now draws such commits and compares the history too.

**Cost.** A new mapping version, so an upgraded agent sends one snapshot. The limit of a lease's cursor rises from 1,024 to 4,096 bytes, so cells must be upgraded before agents.
The agent keeps one more entry of `managedFields` for each admitted pod, and index values for each pod that was resized or created with its node. With the other changes to the mapping,
`BenchmarkLoad` went from 1,679 to 2,065 bytes of heap a pod (one run each). Its pods have no `managedFields`, so each also has an index value. Speed was not measured.
