# An exception that never expires stopped the index

**Found by** a design review, and shown on a real cell with `expires: 9999-12-31T23:59:59-08:00`.

**Cause.** In UTC that is the year 10000, which JSON cannot encode. Every attempt replayed the exception, so removing it did not help.

**Fix.** The history clamps the time, which also frees an index that is stuck. The configuration refuses a time that it cannot store. The same review noted that a panic in a replay's observer would end one node after another; it now fails only the replay.

**Tests.** `intervals`: `TestHistoryWithAnExceptionThatNeverExpiresCanBeStored`; `config`: `TestTimeThatCannotBeStoredIsInvalid`; `node`: `TestPanicOfAnObserverFailsOnlyTheReplay`. **Cost.** None.
