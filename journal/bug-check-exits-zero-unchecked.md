# check exited 0 for input that nobody had checked

**Found by** an independent tester (a model).

**How it showed.** A recording with two different actions of one version exited 0, or 1 with the lines swapped. An export of a range with a gap, a lost window or a source fault checked clean, while `/v1/window` read `unchecked`.

**Cause.** `IsComplete` ignored source faults. An export lowered its end to the last verdict, and recorded neither lost windows nor faults.

**Fix.** A source fault makes the report incomplete. An export asks the same window query as the API, and records a result of `unchecked`; `check` prints that and exits 3.

**Test.** `TestRecordingWithConflictingDuplicateIsIncomplete`, `TestExportRecordsThatItsWindowIsUnchecked`.

**Cost.** A further record in the export format.
