# Restoring a namespace's owner alerts once more

**Found by** a model that listed the documented limits. Open.

**Symptom.** A namespace with live pods passes to another tenant, which is a `namespace-takeover`. The operator restores the owner, and that is one too.

**Cause.** The rule is defined as any change of the owner under a live pod or claim, and its runbook announces the second alert.

**Attempt.** Requiring a pod or claim of another tenant than the new owner removed it, and was not landed. It contradicts `TestEvidenceMatchesScenarios` and the independent model,
and turns stored alerts into `safe` when their log is replayed. Avoiding that needs a new feature version.
The second alert also reports a real transfer: objects that the ledger does not follow, such as Secrets that the other tenant wrote meanwhile, change hands again.

**Test.** The expected failure "restoring the owner of a namespace is safe" in `internal/source/kube/adapters/testdata/open-bugs.txt`.
