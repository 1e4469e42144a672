# Ledgers never returned memory

**Found by** a tester (a model), on a node with 3 GiB.

**How it showed.** Clusters scaled up to 600,000 pods and down to 30,000, one after another. With 1 million live pods the ledgers counted 230 MiB and held 2,380 MiB, and the node was killed while it acknowledged.

**Cause.** Freed records stay on lists by their size, indexes never shrink, and admission counted only live bytes.

**Options.** Freeing empty pages gains nothing when one record in 20 stays. Moving records needs every holder of a handle. Loading a checkpoint already packs every container, and changes no result.

**Fix.** After a task, a ledger whose heap is twice what it would be when packed is encoded and loaded again. With little memory, the factor is 1.5. Admission and the ledgers' budgets count the free space that is left.

| | Live pods | Counted | Held | Process |
|---|---|---|---|---|
| Before | 1,020,000 | 230 MiB | 2,380 MiB | Killed |
| After | 1,350,000 | 299 MiB | 642 MiB | 1,402 MiB at its peak |

**Tests.** `TestLedgerReturnsTheMemoryOfItsPeak`. `TestResidentBytesFollowCountedBytes` compares counted and resident bytes for 14 kinds of object, with plain, long, deep and wide values, after growth and after shrinkage.

**Cost.** The cluster waits while its remaining objects are loaded, once for each halving. A task reads the heap's size, under its mutex.
