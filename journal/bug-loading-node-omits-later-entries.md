# While a node loaded its checkpoint, its status omitted the later entries

**Found by** an independent tester (a model).

**How it showed.** It had checked version 200, and after a restart said "unchecked up to 1" for 0.7 s.

**Cause.** The committed entries were read for the status only if there was no checkpoint.

**Fix.** They are read from the position of the checkpoint, until the pipeline runs.

**Test.** `TestNodeThatLoadsItsCheckpointReportsTheLaterEntries`.

**Cost.** A starting node reads some of those entries twice.

**The first fix was incomplete,** as an independent tester (a model) showed with the same script: the API answered before the log was read. Reading the code
found three more cases. The read ended when the pipeline started, before that had reached the entries. It left out the input that a checkpoint carries, and
the versions that wait behind a gap in a cluster's file.

**Second fix.** The API is served once the log is read. A version counts until the pipeline has read its entry. The carried input is read too, and a file's
header has `highest_versions`. `TestEveryStatusAfterARestartHasTheVersionsOnDisk` shows it. The first reply, also of `/healthz`, waits for one read of the log
after the checkpoint.

The first fix also [listed deleted clusters](bug-restart-lists-deleted-cluster.md).
