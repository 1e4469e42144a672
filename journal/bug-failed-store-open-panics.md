# A node crashed when a store could not be opened

**Found by** an independent tester (a model), twice, with a lowered limit on file descriptors.

**How it showed.** Pebble panicked with "element has outstanding references" or "integer divide by zero" while the node reopened its block store. No data was lost.

**Cause.** `pebble.Open` (2.1.7) can start a compaction before it writes its options file. If that write fails, it frees the file cache under the running compaction.
It also leaves the timer of its scheduler running.

**Fix.** The store has a scheduler without a timer, which grants no compaction until `Open` has succeeded.

**Test.** `TestFailedOpenLeavesNoCompaction`, which gave the second panic, and `TestCompactionStartsAfterOpen`.

**Cost.** Pebble exports that scheduler only under a name for tests, so an update of Pebble may need another one.
