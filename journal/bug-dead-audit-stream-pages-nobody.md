# A dead audit stream paged nobody

**Found by** an independent tester (a model), on a real API server.

**Symptom.** After a token was replaced on one side only, `cross-tenant-write` was no longer checked. No incident opened, and `status --exit-code` exited with 0.

**Cause.** The timeout was computed only for the coverage note, when a status was read.

**Fix.** A review opens one `window-lost` for each timeout. The status has `has_audit_outage`, which gives the exit code 4.

**Test.** `TestEachTimeoutOfAuditStreamPagesOnce` in `internal/alerting/incident` fails without the fix.

**Cost.** One optional field each in a review, the incidents' checkpoint and the status. A cluster whose stream is turned off on purpose pages once and keeps the exit code 4.

**A regression,** found by another tester (a model): the cell's own downtime counted, so an outage of 130 s paged for the stream. A leader now waits a minute after its start
or an outage (`TestOutageOfTheCellIsNoTimeoutOfTheAuditStream`). The exit code is still 4 for a day, because the cell cannot tell whether the agent kept every write.
