# Holders with many charges took quadratic time

**Found by** a tester (a model), on a real API server.

**How it showed.** Two pods that list the same 18,000 addresses delayed their cluster's next page by 21 to 27 s. Each edit to 18,000 new addresses took a second more than the last.

**Cause.** Each conflict decoded all charges of both holders. And each kept charge was inserted into a sorted slice.

**Fix.** Evaluating a counter searches a wide holder's record for that one charge, by offsets that are cached until the end of the batch. Kept charges are merged in one pass. No result changes.

**Tests.** `TestEvidenceOfWideHoldersDescribesTheSharedCounter` has the results, and `BenchmarkWideHolders` the time.

| Addresses in conflict | Before | After |
|---|---|---|
| 1,800 | 206 ms | 15 ms |
| 18,000 | 17,186 ms | 127 ms |

**Cost.** A comparison of the record's length for each holder that evidence reads.
