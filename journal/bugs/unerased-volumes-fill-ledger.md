# The history of unerased volumes fills the ledger

**Found by** review. It is still open, and no fix was built.

**How it shows.** A ledger keeps the tenants of each volume that was deleted without an erasure, until it reaches `limits.ledger_bytes`.

**Cause.** Any later volume can name that storage, and is a violation only if the ledger still knows its earlier tenant.

**No exact fix has bounded memory.** Let a tenant use and delete any subset of N volumes. For two different subsets, another tenant's hold on a volume that only one of them has is a violation after that one, and safe after the other.
So the 2^N subsets need different states, and the state takes at least N bits, for any N.

**Options.** Forgetting a volume makes that violation read `safe`. A hash of the name saves a constant factor, and cannot answer which volumes an outer path contains.
A Bloom filter for each tenant's oldest volumes misses none, but a match is only possible. If that does not page, it silences violations that page today. If it does, one tenant can saturate its filter and page for every other tenant's new volume.
Keeping the history on disk would bound the memory, but the ledger does no I/O, and its checkpoints, exports and moves would all need that store.

**Test.** `TestOpenBugs` of the ledger, "the history of a volume".
