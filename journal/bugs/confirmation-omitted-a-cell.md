# A confirmation could omit a cell that was only down

**Found** by a review. After the loss of every other cell's data, `cells confirm` without a cell that was added after the backup let a second cell acknowledge its clusters. Those actions were discarded when it returned.

**Cause.** The operator's list was the only evidence of the fleet's cells.

**Fix.** Superseding the omitted cell by a term was rejected: that cell has the ledgers and the longer history, so it would lose more. The directory now compares the list with the fleet's timelines in the archive. Without an archive that it can read, the restored cells have the same data and get the same messages as those of a fleet that never had that cell, so no check can tell the two apart.

**Test.** `TestConfirmationThatOmitsACellOfTheArchiveIsRefused` in `test/cells`. The case without an archive is an expected failure there.

**Cost.** A cell that was added and drained after the backup must be passed in `--drained`.
