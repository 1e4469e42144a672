# Repeated allocations and shares under a former name took quadratic time

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A transaction that allocates a claim in use 4,000 times delays its cluster by 9.5 s, and 10,000 shares that state a capacity's former name by 7.5 s.

**Cause.** Each `allocate` carried the entries of all earlier ones. Each share visited the others to derive the rename.

**Fix.** Only the devices from before the transaction are carried, since no pod has used the others. [Renames are recorded](bug-share-races-rename.md).

**Test.** `TestRepeatedAllocationsCarryNoIntermediateDevice` in `internal/engine/ledger`.

**Cost.** None.

**Remaining.** Each such `allocate` still costs the entries that the claim had before the transaction.
