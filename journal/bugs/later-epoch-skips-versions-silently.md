# The commits before the snapshot of a later epoch were skipped without an incident

**Found by** an independent tester (a model), on real processes.

**How it showed.** A violation began and ended between a restore of etcd and the agents' return. It never paged, and no `window-lost` opened.

**Cause.** The cell treated the first window of every epoch as a first attachment.

**Fix.** From feature version 4, only a cluster's first attachment is exempt. An epoch that a changed mapping starts has missed nothing, so the agent marks its snapshot as `replayed`, and the cell opens no incident for that one.

**Rejected without a run.** The versions alone cannot tell the two cases apart: a restored etcd can be below or above the former epoch's end. `replayed` needs no new format, and is not in an action's digest, so agents of both releases can send the same snapshot.

**Test.** `TestLaterEpochPagesUnlessItContinuesThePrecedingOne` in `internal/alerting/incident`, and `TestOnlyEpochWithoutMissedCommitsIsMarkedAsContinuation` in `internal/source/agent`.

**Cost.** One field in the cursor. An agent of 0.3.0 sets no mark, so each epoch that it starts opens a warning.
