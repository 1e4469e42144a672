# An exception that was added after the alert did not cover its finding

**Found by** an independent tester (a model).

**How it showed.** Further actions were `safe` under the exception, but the finding lacked `excepted`, and `status --exit-code` stayed at 1.

**Cause.** The ledger marked a condition as excepted only when it began.

**Fix.** Each change of a condition, of the configuration or of the exceptions in force compares them again. A finding needs an exception
for each rule that was violated. A reported condition keeps its actor until a second actor violates it.

A first version also accepted an exception of the finding's rule alone. A tester showed that one of `unallocated-claim` then gave exit code 0 during a `release-in-use` incident.
A second matched an exception of `release-in-use` against the pod's namespace instead of the claim's.

Incidents do not change: a reported condition is not activated again when its exception ends, so its incident must stay open. The incident tracker therefore leaves
`unsuppressed_count` out of the excepted findings.

**Tests.** `late_exception_test.go` in `internal/engine/ledger`, and `TestLateExceptionHidesNoStandingFinding`.

**Cost.** A reported condition is larger by its actor's name. One from an earlier commit's checkpoint, or from release 0.1.0, has no actor, so only an exception without
`actor` covers it. The status has the further field `unsuppressed_count`.
