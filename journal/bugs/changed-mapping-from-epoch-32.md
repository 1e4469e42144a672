# From epoch 32 on, a changed mapping lost commits that etcd had (partly open)

**Found by** a review of the known limits by a model.

**How it showed.** A mapping that could not be reproduced made every commit since the cursor a lost window.

**Cause.** The agent starts no further epoch for a mapping, because a cell accepts a limited number. It then sent its snapshot at the present revision.

**Fix.** It sends the snapshot two revisions after the last one that the cell has, and every later commit.

**Remaining.** One commit is skipped, and the next is evaluated only as part of the snapshot. Closing that needs a cell that frees retired epochs, which was not attempted.

**Test.** `TestOpenBugChangedMappingLosesCommitsFromEpoch32` in `internal/source/agent` requires the later alert, and shows the remainder.

**Cost.** None known.
