# A second drain dropped alerts

**Found** by a test of the operator's tools, in 3 of 3 runs. A drain failed after its copy and was undone, and the cell was restored, raised alerts and was drained. Those alerts left the fleet's feed without a notice.

**Cause.** The directory continued its copy by `seq`, which the restored cell had used again.

**Fix.** A drain continues the copy only if the cell has its last alert with the same generation and ID. Otherwise it replaces the copy, under new keys, because sealed blocks never change. A directory below feature version 4 refuses that drain.

**Test.** `TestEachDrainCopiesThePresentFeedOfARestoredCell` in `internal/fleet`, with random restores.

**Cost.** A resumed drain reads the cell's feed once more.
