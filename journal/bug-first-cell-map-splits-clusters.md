# The first cell map took clusters away from their ledgers

- **Found by** an independent tester (a model).
- **Symptom.** When a running cell grew into a fleet, the new cell accepted half its clusters from an empty state.
- **Cause.** The new directory had no record of existing clusters, so they were routed by the hash.
- **Fix.** A cell without a copy of the directory reports its clusters. The directory assigns each to a cell that has it, before it confirms any new cell.
- **Test.** `TestFirstCellMapLeavesClustersWithTheirLedgers`.
- **Cost.** The field `clusters` of a report.
