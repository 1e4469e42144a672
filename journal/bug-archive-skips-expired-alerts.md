# After a drain, a fleet cursor skipped expired alerts silently

**Found by** an independent tester (a model).

**How it showed.** A reader's cursor was behind a cell's retention. Before the cell was drained it got a notice; afterwards it continued 899 alerts
later without one.

**Cause.** A scan of the archive noticed only alerts that were missing at its end.

**Fix.** Any gap in `seq` after the cursor is an expiry error that names the range. A scan from the start still begins at the oldest alert.

**Tests.** `TestArchiveRefusesCursorThatRetentionHadOvertaken`.

**Cost.** None.
