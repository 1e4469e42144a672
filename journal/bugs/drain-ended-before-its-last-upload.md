# A drain ended before the cell's last upload

**Found** by a test of the operator's tools, in 2 of 3 runs. The cell was stopped right after its drain, and the archive lacked its last 0.8 s.

**Cause.** Only a failover flushed the archive before the removal.

**Fix.** A closed cell without clusters uploads when it is asked for its load, and the directory removes it only afterwards.

**Test.** `TestDrainEndsOnlyOnceTheCellsActionsAreArchived` in `test/cells`.

**Cost.** One upload. A cell whose store is down cannot be drained.
