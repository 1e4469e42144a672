# After a restore of the cell, the agent left a gap open

**Found by** an independent tester (a model).

**Symptom.** A cell was backed up, acknowledged one more action, and was restored. Every later action waited behind a gap until the gap timeout of 30 minutes.

**Cause.** The agent noticed a restore only by the lease's generation, which is the same if no renewal followed the backup. It ignored the status `gap`.

**Fix.** The agent sends in order, so a lasting gap below an acknowledged version is a loss. It keeps one cursor a second for 15 minutes, and after three equal statuses
resumes from the newest one before the gap. That is harmless if nothing was lost. If it has none since its last snapshot, it sends a snapshot after 60 such statuses:
the status also reads `gap` while a large snapshot is evaluated.

**Test.** `TestActionsThatCellLostAreSentAgain` and `TestLostSnapshotIsReplaced` in `internal/source/agent`.

**Cost.** At most 900 cursors in memory. Not measured.
