# One stray version ended the checking of a cluster

**Found by** an independent tester (a model).

**How it showed.** After one action or heartbeat with version 900,000,000, the cluster read `unchecked` for good. A requested snapshot was dropped if it had the version of a waiting action.

**Cause.** The highest version never fell, and the second timeout made everything up to it a lost window. Progress below it restarted the timer. A version belonged to whatever came first.

**Fix.** A later heartbeat with a lower version retracts the stray one. The timer then runs through progress, and the timeouts forget the heartbeat, or give the action `unchecked`
without passing its version. Retention ignores such a verdict. A requested snapshot replaces the waiting action of its version.
Without a later heartbeat, only an action over 2^20 versions away counts as stray. A nearer one cannot be told from a gap, and costs the versions up to it.

**Test.** `TestStrayVersionDoesNotEndChecking`, `TestVerdictOfStrayActionExpiresNoLaterVerdict`, `TestRequestedSnapshotReplacesWaitingActionOfItsVersion`.

**Cost.** Further fields in the cluster file, and a further kind in `source_faults`.

**First attempt.** A tester (a model) found that it let a replaced action read `safe`, a delayed heartbeat retract real actions, a retracted snapshot apply, and the
snapshot after a retraction wait. See `TestDelayedHeartbeatRetractsNothing`, `TestRetractedSnapshotDoesNotApply` and `TestSnapshotAfterRetractionAppliesWhateverItsPrevVersion`.
