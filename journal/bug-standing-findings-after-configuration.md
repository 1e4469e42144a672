# A change of the configuration paged wrongly for standing findings

**Found by** an independent tester (a model).

**How it showed.** Raising a severity, undoing a retirement, or switching `release-in-use` to `page` paged nobody for what stood. Removing a recorded
rule paged. A switch to `record` and back repeated an open incident, and the summary of a removed rule never resolved.

**Cause.** Only the change from `record` was considered, at once, from the counts under the former configuration and by the finding's own rule. The
summary ended only with an evaluated action.

**Fix.** Every rule that begins to page as critical is noted. A review at least 5 s later, with the cluster current, pages for its findings that no
critical incident follows. New counts alone end that summary. The 5 s are a delay, not a proof that the ledger has the configuration.

**Tests.** `internal/alerting/incident/standing_findings_test.go`.

**Cost.** Such a page comes 5 s later.
