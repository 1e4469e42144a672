# A removed cell that still ran hid a failover from a source

**Found by** a tester (a model), with three cells, in three variants: the source's `--server` was drained, replaced, or restarted empty.

**How it showed.** The directory's cell was failed over. The source retried it for good, and never resent 55 to 160 acknowledged actions that were not archived.

**Cause.** The client took the cell map of the first cell that answered. A cell that has left the fleet never learns of a new directory, and serves its last map.

**Fix.** The client asks further cells until one names another owner, or the directory has answered with a current map. A 503 from such cells would not do: a drained cell cannot tell a new directory from one that is down, and earlier releases answer anyway.

**Test.** `TestRemovedCellDoesNotHideAFailover`.

**Cost.** While the directory's cell is down, each of its sources asks every other cell instead of one.
