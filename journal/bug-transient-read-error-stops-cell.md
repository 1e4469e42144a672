# Five seconds of EIO on every node stopped the cell until a restart

**Found by** an independent tester (a model).

**How it showed.** Each node marked its intact checkpoints as damaged, and waited for one from its peers. A cell of one exited and advised a restore.

**Cause.** EIO counts as damage, and nothing read such a checkpoint again.

**Fix.** A node that has no checkpoint left reads the files that gave EIO again each second, while it also asks its peers. If one is intact, its checkpoint is used again.

**Test.** `TestCellResumesAfterATransientReadErrorOnEveryNode`.

**Cost.** A cell of one with a lasting EIO in all its checkpoints stays in the phase `rebuilding`, where it exited.
