# A paused failover replaced a later one

**Found** by a review of [the failover](../failover.md). Of two failovers of one cell, the first could pause after its check of the archive, then replace the second's instance, and lose what that had archived.

**Cause.** The command checked the archive, and then listed its instance at whatever revision the cell map had.

**Fix.** Letting the directory compare terms was rejected: an instance that is killed between its grant and its first upload would block every later failover. Instead the command reads the cell map's revision, checks the archive, and lists its instance at that revision. Before its first acknowledgement, it archives, and then lists the instance again by compare-and-set. So either the other command finds the timeline, or its write fails, or this one finds that it is no longer listed.

**Test.** `TestFailoverThatPausesAfterItsCheckOfTheArchiveYields` in `test/cells`.

**Cost.** Two more requests to the directory. The moves start only after the instance's first checkpoint is archived.
