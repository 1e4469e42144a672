# A standby's first alert is late

**Found by** a model that listed the documented limits. Fixed by the [hot standby](hot-standby.md).

**Symptom.** The active agent is killed. A violation just afterwards alerts after about 7 s. Nothing is lost, and the cluster reads `unchecked` until the standby has caught up.

**Cause.** A standby waits for five polls without a renewal, one second apart, and then loads the cluster.

That wait must exceed the 3 s for which a holder may send after a renewal, and the renewal interval. Shorter times multiply the entries of the control log, and let a pause or an election in the cell move the lease.
The former holder then discards its buffer. The load of a large cluster would exceed 3 s even without any wait, unless each standby followed the cluster too.

**Attempt.** With one poll instead of five, five other tests of the agent failed, among them `TestCellOutageOf20MinutesLosesNothing` and `TestAgentThatMissedTakeoverCannotSend`.

**Test.** `TestStandbyTakesOverFromMemory` in `internal/source/agent`.
