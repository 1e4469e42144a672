# In check, the first of two duplicates decides whether an exception applies (open)

**Found by** an independent tester (a model).

**How it shows.** Two copies of an action differ only in `time`, on each side of an exception's expiry. The order of the lines decides the verdict.

**Cause.** The chain keeps the first copy, and `check` [expires exceptions by its `time`](bug-check-expires-exceptions-by-run-time.md). A cell keeps the first copy too.

**No fix has been tried.** The digest of an action leaves out `time`, so selecting the earliest copy needs a further pass that stores every action's time.
The change that caused this stays: before it, the verdict of every excepted action depended on the day of the run.

**Test.** The expected failure `TestOpenBugFirstDuplicateDecidesWhetherAnExceptionApplies`.
