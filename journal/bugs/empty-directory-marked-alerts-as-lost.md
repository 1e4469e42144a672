# An empty directory marked a removed cell's alerts as lost

**Found** by a test of the operator's tools, in 4 of 4 runs. After a failover, the fleet's feed kept an `unavailable` line for a drained cell that had never had an alert.

**Cause.** The successor asked the [empty instance](failover-made-an-empty-directory-the-cell.md) for those alerts, and recorded their loss. The later copy from the archive had no alert, and only an alert cleared that record.

**Fix.** The successor no longer completes with an empty instance, and asks only once it is complete. A copy also replaces a record of loss.

**Test.** `TestFailoverIgnoresADirectoryThatHasRestartedEmpty` in `test/cells`, and `TestImportOfNoAlertsClearsTheRecordOfTheirLoss` in `internal/fleet`.

**Cost.** The replacement needs feature version 4.
