# An agent's restart lost the commits of an outage

**Found by** a review of the known limits by a model.

**How it showed.** If an outage of the cell outlasted etcd's history and every agent died, its commits became a lost window. A restarted agent also forgot the cell's term, so a replaced instance could acknowledge its actions.

**Cause.** The agent had no local state.

**Fix.** With `--state-dir`, the recording is copied to files, and the term to another. The recording was chosen over the buffer of actions because any cursor and mapping can continue from it. Its header has the cell's inputs, so a restarted agent records while the cell is still down. A failed write leaves the recording in memory.

**Remaining.** A deleted pod loses its `emptyDir`. An agent that returns over 30 s after another's snapshot is too late, because a lost window is final. The stored term can be 2 s old.

**Test.** `state_directory_test.go` in `internal/source/agent`, and `TestFileThatIsCutOrDamagedGivesAPrefixOfTheSegment` in `internal/source/kube/recording`.

**Cost.** During an outage, a second compression of each commit, one sync a second, and disk space of about the size of the recording. Otherwise one read of the watermark every 2 s.
