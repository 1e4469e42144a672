# The shipped Prometheus rules missed four faults

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** No rule fired for a cell whose nodes were all down, a receiver that refused every watchdog, a window that was lost in a long
outage, or a stuck move.

**Cause.** `absent` spanned all cells. The delivery rule needed a pending page. `offset 15m` had no sample after an outage. The metrics used the
status before the fleet's adjustment, which took a fenced cluster for retired.

**Fix.** `PlimsollCellDown` reads `up` for each job that had Plimsoll's metrics within a week. The delivery rule also fires if every request fails.
Lost windows are compared with the last sample within a day. The metrics use the adjusted status.

**Tests.** `test/delivery/testdata/rules_test.yaml` and `TestMetricsFollowTheAdjustedStatus`.

**Cost.** Two rules read longer ranges. Their time was not measured.
