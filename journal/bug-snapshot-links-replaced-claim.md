# A snapshot linked a running pod to the replacement of its claim

**Found by** a developer (a model), while fixing an independent tester's (a model's) find of the same link without a snapshot.

**Symptom.** A running pod's claim was deleted and created again. The next snapshot cleared the pod's finding, and the new claim's release was a false `release-in-use`.
A commit that changed the pod's own `bind` did the same, and so did the creation itself if only an init container had started.

**Cause.** The mapping resolved the claim by its name. Only the step that sends a change withheld the new UID, and a snapshot does not pass through it.

**Fix.** From its first started container, a pod publishes the ID of each claim. If the name comes to mean another claim, the first ID is a retained value.

**Remaining.** A replacement that is created before the agent's first start, in a lost window or while claims are unreadable is still linked. No object shows which claim the pod started with.

**Test.** `replaced-claim.txt` of `TestScripts` in `internal/source/kube/adapters`, whose three scripts fail without the fix. `TestOpenBugs` there has the remainder.

**Cost.** One index value for each claim of a started pod, and 45 bytes of the lease for each pod whose claim was replaced. Speed was not measured.
