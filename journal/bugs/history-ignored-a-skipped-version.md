# History ignored a skipped version

**Found by** a tester, who compared the history commands with the status of real cells.

**Effect.** `holders`, `usage` and `report` were certain about the 10 s in which the ledger lacked an action that its source had linked past.

**Cause.** Only lost windows were dated back. The gap of a source fault began at its arrival.

**Fix.** A replay keeps about one time a second for the versions of each chain, and dates the fault from its version until a snapshot. A node also adds the faults that have arrived after the replay.

**Still open.** A reader of the archive would have to read every later index to find such a fault (`TestOpenBugArchiveIgnoresAVersionThatIsFoundSkippedLater`).

**Tests.** `TestSkippedVersionIsNotCheckedUntilASnapshot`, `TestSkippedVersionOfAnEarlierIndexIsDatedByItsPeriod`.

**After gap timeouts.** Stale answers were suspected there too. Three random histories with lost actions, timeouts of 2 s and snapshots gave 1,050 answers of a real node, for the present, by time and by version.
Of those, 734 differed from the truth. Each had a warning, and each holder that should not have been listed was `uncertain`.
