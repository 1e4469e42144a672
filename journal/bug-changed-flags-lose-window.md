# A restart with other flags lost a window

**Found by** an independent tester (a model), on a real API server.

**Symptom.** An agent stopped just after an action, the next commit released a claim in use, and the agent started with `--pod-cidr`. That version was in a lost window, and never alerted.
After a kill, every change of the flags lost all versions up to the new agent's start.

**Cause.** Other flags need a snapshot, which needs a version that no action has and that no request in flight can have. The successor could not reach one, because it knew only a hash of the former flags.

**Fix.** The lease's cursor stores the flags. If they reproduce the stored fingerprint, the successor continues the chain with them, as an unchanged agent would.
It sends its snapshot at the first unused version that no predecessor can still overtake.

**Remaining.** A successor cannot reproduce the mapping of another release, of other permissions or of other own counters. [That can still lose a window](bug-agent-loses-window.md).

**Test.** `TestChangedFlagsKeepVerdictOfNextCommit` and `TestChangedFlagsAfterCrashLoseNoVersion` in `internal/source/agent` fail without the fix, and the tester's script now passes.
Two tests of the lost window now change the API server's version instead of a flag. `TestCrashAfterUnacknowledgedSnapshotCausesNoConflict` leaves a version unused, so that its agent still fails in the snapshot.

**Cost.** Up to 1 KiB more in each renewal of the lease, about 250 bytes with the default flags. One more load of the cluster at such a restart, and the former flags judge the commits until then.
