# While a node loaded its checkpoint, its status omitted the later entries

**Found by** an independent tester (a model).

**How it showed.** It had checked version 200, and after a restart said "unchecked up to 1" for 0.7 s.

**Cause.** The committed entries were read for the status only if there was no checkpoint.

**Fix.** They are read from the position of the checkpoint, until the pipeline runs.

**Test.** `TestNodeThatLoadsItsCheckpointReportsTheLaterEntries`.

**Cost.** A starting node reads some of those entries twice.

**Still open,** caused by that fix and found by an independent tester (a model): without quorum, the node lists a cluster that was deleted after
its checkpoint as unchecked. The fix stays, because this error is on the safe side. It has no test.
