# A failover made an empty directory the cell

**Found** by a test of the operator's tools on real processes, in 5 of 5 runs. The directory's cell restarted empty, and the failover was killed after its first step. The empty nodes got a grant and started the newest timeline, which the next failover restored.

**Cause.** An instance counted as empty only while it had no cell map. An empty directory copies the cell map from the other cells, and keeps it when one of them takes over.

**Fix.** The instance reports that it has never been confirmed and has lost no data. A successor also waits for such a cell as for one that is down. Without that, it would complete the directory without the records that only the archive has. `cells add` accepts the instance at the servers that it was given, not whichever is listed a moment later.

**Test.** `TestFailoverIgnoresADirectoryThatHasRestartedEmpty` in `test/cells`.

**Cost.** One field in a report. An empty node of release 0.3.0 does not set it.
