# An old conflicting duplicate left its window clear

**Found by** a review of the documented limits (a model).

**How it showed.** The same ID with other content was acknowledged and its window stayed `clear`, once the first copy was older than both 70 minutes and 2^20 actions.

**Cause.** The first copy's digest has expired.

**Fix.** A duplicate without a digest makes the windows with its version read `unchecked`, as one without a retained verdict already did. Its verdict stays,
and it is no source fault, since it may be identical. Telling the two apart needs every digest: about 390 GB on each node for 30 days at 30,000 actions/s.

**Test.** `TestWindowWithADuplicateThatCannotBeComparedIsUnchecked`.

**Cost.** An identical retry of that age turns a `clear` window `unchecked` too. The conflict is not named in the status, and asks for no snapshot.

**A bug of the first version,** found by an independent tester (a model): each repeat counted against `verdict_bytes` again, and could expire other verdicts. A version
is now marked once. `TestUnmatchedDuplicateCountsAsRetainedDataAtMostOnce` shows it.
