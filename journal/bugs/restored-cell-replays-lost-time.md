# A restored cell answered for the time between its backup and its restore

**Found by** an operator's test with two moves after a backup: `usage` billed one cluster twice and omitted another.

**Cause.** The node's history started at the time of the backup, so it replayed the backup's ledgers over the lost time, and the command never read the archive.

**Fix.** The history from the restored checkpoint starts with the first entry of the new cell. An earlier time gets 410.

**Test.** `cells`: `TestRestoredCellHasNoHistoryAfterItsBackup`. **Cost.** One read of each log for a query, while that checkpoint is retained.
