# Pods on unpublished nodes took memory that no limit counted

**Found by** an independent tester (a model), on a cell of one. [An earlier fix](bug-bind-precedes-node.md) caused it.

**How it showed.** A source binds pods on nodes that it never publishes. The node reaches twice its `--memory-limit` before it refuses any.

**Cause.** Each such pod had a copy of its resource names on the Go heap, outside the ledger's size. A checkpoint also copied each identifier.

**Fix.** The lists are interned and count for the ledger's size. A checkpoint reads the identifiers in place.

**Test.** `TestUncheckedRequestsCountForLedgerSize` in `internal/engine/ledger`.

**Cost.** Until its node is published, a pod counts 96 bytes more, plus its resource names.
