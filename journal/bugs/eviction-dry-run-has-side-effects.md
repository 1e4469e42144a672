# The dry run of an eviction was real to admission webhooks

**Found by** a review against the source of Kubernetes, and shown with a real API server.

**Effect.** A webhook of the class `NoneOnDryRun` acted, while the command printed that nothing was changed.

**Cause.** `EvictV1` can put `dryRun` only into the body. Admission reads it from the query.

**Fix.** The request has it in both.

**Test.** `TestDryRunOfAnEvictionIsInTheQuery`.

**Cost.** None.
