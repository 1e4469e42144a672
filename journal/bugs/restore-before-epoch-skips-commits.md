# A cell that was restored from before the agent's epoch lost the commits since

**Found by** an independent tester (a model), on real processes.

**How it showed.** The agent sent a snapshot of the present. 10 of 10 violations of the outage had no alert, although etcd had them, and no incident said so.

**Cause.** With an archive the holder replaced the restored cursor, and had forgotten its own from before the snapshot. Without one, a retried batch registered the later epoch, for which the agent discarded the cursor.

**Fix.** The lease remembers the restored cursor. In both cases the agent stores a cursor that no mapping reproduces, at the last revision that the cell has. The existing path then starts the next epoch there. 0 of 10 are missed in both modes.

**Rejected without a run.** Resuming in the former epoch would contradict the later actions that the restored cell has already acknowledged.

**Test.** `TestCellThatIsRestoredFromBeforeTheEpochGetsEveryCommit` in `internal/source/agent`.

**Cost.** One epoch. With an archive the agent first waits 60 s for a resend. It cannot show that etcd has kept its history across the lost epochs, so a `window-lost` warning opens even if nothing is lost.
