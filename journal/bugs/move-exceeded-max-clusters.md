# A move filled its target beyond `--max-clusters`

**Found** by a test of the operator's tools, in 3 of 3 runs. After a drain, the target refused every new epoch with 413.

**Cause.** Eligibility counted memory, but no clusters.

**Fix.** A load has the cell's limit and its epochs, and a cell takes clusters up to 90% of that limit.

**Test.** `TestDrainLeavesItsTargetRoomForNewEpochs` in `internal/fleet/placement`.

**Cost.** A cell with the default limit takes no further cluster from 3,686 on.
