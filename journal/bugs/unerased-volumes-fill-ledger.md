# The history of unerased volumes fills the ledger

**Found by** review. It is still open, and no fix was built.

**How it shows.** A ledger keeps the tenants of each volume that was deleted without an erasure, until it reaches `limits.ledger_bytes`.

**Cause.** Any later volume can name that storage, and is a violation only if the ledger still knows its earlier tenant.

**Options.** Forgetting a volume makes that violation read `safe`. A hash of the name saves a constant factor, and cannot answer which volumes an outer path contains.
Keeping the history on disk would bound the memory, but the ledger does no I/O, and its checkpoints, exports and moves would all need that store.

**Test.** `TestOpenBugs` of the ledger, "the history of a volume".
