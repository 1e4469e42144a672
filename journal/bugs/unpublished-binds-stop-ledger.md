# Binds on unpublished nodes can stop a ledger

**Found** by a test with a limit of 4 MiB. Requests of 200 such binds with as many removals took the ledger to 4.1 MiB. Later removals were acknowledged, and became `unchecked`.

**Cause.** Admission reserves 81 bytes for a bind, which takes 645 with the rows of the node that it implies. A request with as many removals may fill the ledger to its limit, so there is no margin.

**Open, and no fix was tried.** Admission could reserve the distinct nodes of a request near the limit, or a stopped ledger could evaluate the actions that add nothing.

**Test.** `TestOpenBugBindsOnUnpublishedNodesStopALedger` in `internal/cell/node`.
