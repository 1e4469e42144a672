# A cursor without a generation skips alerts of a new cell

**Found by** a review of the feed (a model). It stays open.

**Why the cell cannot detect it.** Take a cell that has formed from empty disks and raised three alerts, of which some reader has fetched the first two. It gets `GET /v1/alerts?after=2`.

1. The sender is that reader. The right reply is the third alert.
2. The sender has read two alerts of a predecessor with the same address and tokens. The right reply is 409, or all three.

The cell's state and the request are equal in both histories, so one of the replies is wrong. A backup of release 0.2.0 differs only in that its restore could be recorded; the readers of that release have no generation to send.

**What would avoid it.** Refusing every such cursor, or not counting `seq` from 1. Each [breaks readers](../requests-and-their-history.md#a-cursor-without-a-generation) that follow the manual, on every new installation.

**Test.** `TestOpenBugNewCellAcceptsACursorOfItsPredecessorWithoutGeneration` in `internal/cell/server`.
