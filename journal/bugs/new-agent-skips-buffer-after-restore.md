# An agent that started after a restore skipped the holder's buffer

**Found by** an earlier tester (a model), and listed as a known issue.

**How it showed.** The archive ended before the cluster's first snapshot. A new agent sent its snapshot before the former holder had reconnected, so the buffered commits became a lost window.

**Cause.** Nothing told the new agent of the restore.

**Fix.** The status has `recently_restored` for 30 s of cell time. An agent delays the first snapshot of a cluster while that is set.

**Test.** `TestAgentThatStartsAfterRestoreWaitsForHolder` in `internal/source/agent`.

**Cost.** A cluster that attaches directly after a restore is checked up to 30 s later. Its commits are buffered meanwhile.
