# A drained cell's time before its archive read as empty

**Found by** an operator's test: the clusters left a cell, the archive was enabled, and the cell was drained. `usage` omitted their time there without a warning.

**Cause.** An archive that starts without a ledger was taken for that of a cell which never had one.

**Fix.** The first checkpoint must also count no action and list no cluster. Otherwise the command reports the gap `removed-cell`.

**Test.** `cells`: `TestUsageWarnsOfADrainedCellsTimeBeforeItsArchive`. **Cost.** None; it saves a replay.
