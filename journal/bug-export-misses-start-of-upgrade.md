# The first actions after an upgrade could not be exported

**Found by** an independent tester (a model), as a lead. It repeated on three real nodes with a source that sent during the upgrade.

**How it showed.** `export` without `--from` left out the first actions that the new release had evaluated, or gave 404 if there were no others. With `--from` it gave 410.

**Cause.** An export replays from a checkpoint of today's format. The first one froze each cluster some time after the pipeline had started.

**Fix.** After a migration, the first checkpoint freezes all clusters before the pipeline's first step.

A second tester (a model) then showed that this checkpoint was deleted two checkpoints later, as too close to that of 0.1.0, from which no export can start.
The history now keeps the first usable checkpoint after a legacy or partial one.

**Tests.** `TestExportStartsAtTheUpgrade`, which failed in five of five runs without the fix, and `TestHistoryKeepsTheFirstCheckpointFromWhichAnExportCanStart`.

**Cost.** That checkpoint holds a view of every ledger until it has written it. If it fails, as on a full disk, the history starts at the next one.
