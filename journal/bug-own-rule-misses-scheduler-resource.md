# Own rules and fleet limits do not see a GPU scheduler's resource

**Found by** an independent tester (a model). Open, and no fix was built.

**Symptom.** An own rule or a fleet limit names a resource such as `nvidia.com/gpumem`. Pods that request it are `safe`, and a coverage gap names the resource.

**Cause.** Both read the `requests` of a `bind`, and the ledger compares each of those with the node. The node does not publish such a resource, so stating it would make every correct pod a `node-overcommit`.

A fix needs a second list of requests in `bind`, which changes the encodings of actions and of pods in checkpoints. That is a new field of the public API, with a feature version for cells of mixed releases. Reading the scheduler's `put_charges` instead would be a feature too: they are stated for each card, not under the name of the pod's request. An [own counter](../docs/own-counters.md) reads the pod itself, and can limit such a resource in one cluster.

**Test.** The expected failure `TestOpenBugOwnRuleMissesRequestOfGPUScheduler` in `internal/source/kube/adapters`.
