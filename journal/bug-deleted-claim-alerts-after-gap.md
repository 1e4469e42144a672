# A pod whose claim was deleted alerted again after a lost permission

**Found by** an independent tester (a model), as a lead from a fuzzer.

**Symptom.** A claim was deleted in use, which alerted. The agent lost and regained its permission for slices or claims, and the pod alerted as `unallocated-claim`.
So did a pod whose claim was created after its binding and was still unallocated.

**Cause.** A retained value lasts while something reads it. During the gap no pod read its claims, so the ID that it had listed was dropped, and the next snapshot listed another.

**Fix.** Pods read those values during the gap too.

**Test.** Four scripts in `permissions.txt` of `TestScripts` in `internal/source/kube/adapters` fail without the fix.

**Cost.** None.
