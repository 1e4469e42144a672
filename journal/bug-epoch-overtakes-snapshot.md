# A later epoch overtook a snapshot of the same request

**Found by** an independent tester (a model).

**How it showed.** `plimsoll send` of an ordered file with a snapshot of `c` and then an action of `c@2` left all of `c` `unchecked`.

**Cause.** Snapshot parts committed after all other batches of their request, so `c@2` took the ledger first.

**Fix.** The epochs of each cluster commit one after the other, each with its snapshot parts last.

**Test.** `TestLaterEpochCommitsAfterTheSnapshotOfAnEarlierOne`.

**Cost.** One more commit for each further epoch of a cluster in a request.
