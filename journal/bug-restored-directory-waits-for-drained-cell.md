# In a fleet of two, a directory restored from before a drain waited for good

- **Found by** an earlier review; it was a known issue.
- **Symptom.** The directory's cell acknowledged nothing, and waited for a cell that was switched off.
- **Cause.** No remaining cell had a record of the drain, and the operator could not state it.
- **Fix.** `plimsoll cells confirm CELL --drained OTHER` removes that cell, unless it still answers. The directory's cell takes its clusters, which are unchecked until their sources send again.
- **Test.** `TestDirectoryRestoredFromBeforeADrainTakesTheDrainedClusters`.
- **Cost.** The field `drained_cells`.
