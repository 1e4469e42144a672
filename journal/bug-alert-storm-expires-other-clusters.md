# One cluster's alerts expire those of other clusters (open)

**Found by** a review of the documented limits (a model).

**How it showed.** A storm that exceeds `retention.alert_bytes` removes every other cluster's older alerts.

**Cause.** The feed is one sequence, which expires from its start.

**Fix.** None. Keeping a second copy of each cluster's newest alerts passed the first case, but `TestNodeFetchesOnlyTheHistoryThatItHasMissed` then failed, so it was reverted.

**Test.** The expected failure in `internal/alerting/verdict/open_bugs_test.go`.
