# Writes just before the end of a custom kind's version were skipped

**Found by** a developer (a model), with an independent tester's (a model's) fuzzer of definitions.

**Symptom.** A definition stopped serving the version that the agent read. An over-commit two commits earlier alerted with the etcd source, but not with `--order-proof revisions`, and no window was lost.

**Cause.** On status 404 the agent took the kind as complete up to the definition's commit, although no watch had delivered its last events.

**Fix.** It derives those events from lists in a version that is served, as it does after a restart of the watch cache.

**Test.** `TestEventBeforeTheEndOfItsVersionIsDelivered` in `internal/source/kube/apiserver` fails without the fix. A [deleted definition](bug-deleted-definition-skips-events.md) has no such version.

**Cost.** Those lists. Their objects have the form of the served version.
