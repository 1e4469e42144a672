# After an interrupted restore, the cell started empty

**Found by:** an independent tester (a model).

**How it showed:** `restore` was killed halfway on every node. The cell then formed without the backup's state, and answered that it had no
alerts.

**Cause:** the file `RESTORED` was ignored if there was no checkpoint.

**Fix:** the node refuses to start, and asks for the restore to be run again.

**Test:** `TestUnfinishedRestoreStartsNoEmptyCell`.

**Cost:** none known.
