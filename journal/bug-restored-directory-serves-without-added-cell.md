# A directory restored from before `cells add` served without the added cell

- **Found by** independent testers (models).
- **Symptom.** If the added cell was down or restored too, a cluster got two owners for good, acknowledged actions were dropped, or that cell kept an old configuration.
- **Cause.** The directory took its backup's list of cells for complete, and reused revisions and assignments. A restored added cell was refused before it could offer its cell map.
- **Fix.** The directory serves only once a cell that has kept its data has answered, or after `plimsoll cells confirm`. An added cell registers only when every other cell lists it,
  so any one of them suffices. A refused cell offers its cell map, and maps with a reused revision are merged.
- **Failed attempt.** [Waiting for the added cell's call](bug-restored-directory-forgets-added-cell.md) left the time before that call open.
- **Tests.** `TestRestoredDirectoryWaitsForAnAddedCellThatIsDown`, `TestRestoredDirectoryLearnsOfAnAddedCellThatIsRestoredToo`, `TestAddedCellWaitsUntilEveryCellListsIt`.
- **Cost.** One more command after a restore of all cells, or of a fleet of one. An added cell waits while another is down. The field `confirmed_cells`.
- **See also** [a directory's cell that starts empty](bug-empty-directory-keeps-second-owner.md).
