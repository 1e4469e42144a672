# A restored directory said "No alerts" for a drained cell

**Found by** an independent tester (a model).

**How it showed.** The directory's cell was restored from before a drain. `alerts --fleet` exited with 0 without the drained cell's alerts.

**Cause.** It learned of the removal from the other cells, but the archive was in its own lost entries, and a missing archive read as an empty one.

**Fix.** An empty archive is recorded too, and a missing one is an error, which the fleet's feed shows as a notice. The notice expires like an
archive. The alerts themselves are lost with the restore. A fleet with no third cell still waits for the drained one.

**Tests.** `TestMissingArchiveIsAnErrorUntilItWouldHaveExpired`.

**Cost.** After such a restore, `alerts --fleet` exits with 3 for `alert_age`.
