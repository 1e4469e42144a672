# A write across tenants was lost when its API server stopped

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The API server got SIGTERM just after the write, and flushed its event. The agent refused the batch until the server gave up, and nothing paged.

**Cause.** The agent reads a suspected write's namespaces again, because its watch can lag. If that failed, it kept nothing of the batch.

**Fix.** It keeps such events, and decides them when the API server returns.

**Test.** `TestWritesThatAStoppingAPIServerFlushesAreCheckedAtItsReturn` in `internal/source/kube/audit` fails without the fix.

**Cost.** Memory for up to 10,000 events without their bodies.

**A regression,** found by another tester (a model): a held write stopped the reports of liveness, although another API server delivered.
They now continue (`TestLivenessIsReportedWhileAWriteIsHeld`).

**Still open,** found by that tester: if the agent restarts too, a held write can be lost without a note. No fix was built, because a report has no field for an undecided write.
The expected failure is `TestOpenBugHeldWriteIsNotReported`.
