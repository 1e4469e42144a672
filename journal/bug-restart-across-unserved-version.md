# A restart across the end of a custom kind's version loses a window

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A definition was deleted, or ended the version that the agent read, while the agent was stopped. It waited 20 s, and reported a lost window that held two over-commits of a node.
Another tester (a model) saw the same with a running agent, for a definition that was deleted about a second after its creation.

**Cause.** To resume, the API server source lists every kind at its cursor, in the version that was served then.

**Fix.** None was built. The API server cannot list a deleted kind. Another version can have another form, so the loaded state could differ unnoticed from the ledger's.
The etcd source is not affected.

**Test.** The expected failure `TestOpenBugStateBeforeTheEndOfAVersionCannotBeLoaded` in `internal/source/kube/apiserver`, and `TestOpenBugBriefDefinitionLosesHistory` in its parent.

**Later.** The kind is now [a coverage gap](failed-custom-kinds.md) instead. `TestDefinitionEndsWhileOtherKindsAreChecked` replaces the expected failures.
