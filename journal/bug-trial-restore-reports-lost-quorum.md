# A starting trial restore paged for its missing quorum

**Found by** an independent tester (a model).

**How it showed.** The three nodes of a trial restore of a fleet's cell started 10 s apart, and paged the real receiver.

**Cause.** Reports of a lost quorum were exempt from [the suppression](bug-trial-restore-pages.md) in a cell that may be a trial.

**Fix.** They are suppressed too, unless the cell was no trial when the node last had quorum. The file `PAGING` keeps that through a restart,
because the real cell's newest checkpoint can be from before the directory confirmed it.

**Test.** `TestOnlyTheRealCellReportsALostQuorum`.

**Cost.** A real restore in a fleet may not report a lost quorum until the directory has confirmed it; its missing watchdog shows that.

## Still open

A trial of a cell outside a fleet pages (`trial_restore_outside_fleet_pages.py` in `test/knownbugs`), and so does one that gets no decision from the directory and no answer from the real cell.
Such a cell has the same backup, flags and replies as a real restore on new machines, which must page, so no rule can tell them apart.
Only the operator could, with a new option of `restore`. That was not built.
