# A write across tenants was lost when its API server stopped

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The API server got SIGTERM just after the write, and flushed its event. The agent refused the batch until the server gave up, and nothing paged.

**Cause.** The agent reads a suspected write's namespaces again, because its watch can lag. If that failed, it kept nothing of the batch.

**Fix.** It keeps such events, and decides them when the API server returns, before it next says that the stream delivers.

**Test.** `TestWritesThatAStoppingAPIServerFlushesAreCheckedAtItsReturn` in `internal/source/kube/audit` fails without the fix.

**Cost.** Memory for up to 10,000 events without their bodies.

**Still open,** found by another tester (a model), with the expected failure `TestOpenBugCellLearnsNothingWhileAWriteIsHeld`. No fix was built: a report has no field for an undecided write.

- While a write is held, the stream reads as stopped, even if another API server delivers. That is new with this fix, and stays, because writes are not checked then.
- If the agent restarts within 80 s, the write is lost without a note.

**A failed attempt** continued the reports of liveness while a write was held. A third tester (a model) showed that `status --exit-code` was then 0 with a write unchecked for 140 s. It was undone.

What remained is taken up in [outages-outside-the-log.md](outages-outside-the-log.md).
