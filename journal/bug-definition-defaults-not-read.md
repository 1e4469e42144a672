# The defaults of a custom resource's schema were not read

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A definition gained a field with a default, from which an own counter took its limit. Three pods then took two seats.
That was `safe` with the etcd source, and with an API server source that ran during the change. Only one that attached later alerted.

**Cause.** The API server applies defaults when it reads an object, so etcd lacks them, and no event shows the change. A restarted agent loaded the defaulted limit and took it as already sent.

**Fix.** The agent applies the defaults of the definition at each revision itself. A commit that changes them reloads the kind.
It sends the dependent bodies even if they look unchanged, because the API server also applies its present defaults to a list of an earlier revision.

An independent tester (a model) showed that a first version gave an object that is stored as v1 the defaults of v2, in which the API server served it. That source now adds defaults only if all versions agree.

**Remaining.** An API server source that resumes from before such a commit judges the commits up to it partly with the later defaults.

**Test.** `TestDefaultThatDefinitionGainsIsApplied` in `internal/source/agent`, the tests in `internal/source/kube/commit`, and the tester's script.

**Cost.** A new mapping version, one copy of each custom object whose schema has defaults, and one list of the kind when they change. Speed was not measured.
