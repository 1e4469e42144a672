# In check, the first of two duplicates decided whether an exception applies

**Found by** an independent tester (a model).

**How it showed.** Two copies of an action differed only in `time`, on each side of an exception's expiry. The order of the lines decided the verdict.

**Cause.** The chain keeps the first copy, and `check` [expires exceptions by its `time`](bug-check-expires-exceptions-by-run-time.md).

**Fix.** With exceptions, `check` keeps a bitmap of the versions in each period between two expiries. If a version is in two, it makes its second pass, in which
the latest period applies. So a copy cannot hide a violation.

**Test.** `TestLatestCopyDecidesWhetherAnExceptionApplies`.

**Cost.** With exceptions, a map update for each action, and a map entry for each range of 64 versions. Speed was not measured.
