# A restored large cell never served

**Found** by a test of the operator's tools, in 2 of 2 runs with 10,000 clusters of long names. The cell awaited the directory for good.

**Cause.** Its confirmation listed every record that it might lack, and exceeded the 2 MiB of a command. So could a revocation, and the completion of a successor.

**Fix.** Every node derives that list from its own copy when it applies the command, or keeps the stored one.

**Test.** `TestRecoveredCellWithManyLongNamesIsConfirmed` in `internal/cell/server`, with 20,000 clusters.

**Cost.** It needs feature version 4.
