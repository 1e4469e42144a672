# The resolution of `archive-behind` changed a frozen state

**Found by** the unit test of the incident about the archive's index. It was the first to apply an archive command under the fixture's check of the schedule.

**How it showed.** After a resolution, the tracker's byte count still had the open record.

**Cause.** `applyArchiveReport` resolved the incident without `prepareChange`. That call also gives a checkpoint in progress its own copy of the cluster, so such a checkpoint
could have had the record neither open nor resolved.

**Fix.** It calls `prepareChange` first, at no measurable cost.

**Test.** `incident`: `TestLagOfTheIndexAndOfTheLogsAreSeparateIncidents`.
