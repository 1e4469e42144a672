# A warning hid or cleared the critical condition that shares its key

**Found by** an independent tester (a model).

**How it showed.** A node was shrunk below its use, and a bind then over-committed it further. Switching `capacity-shrunk` off resolved the critical incident
as `cleared`. If the bind was under an exception or a coverage gap, nothing paged when that ended.

**Cause.** The rules that share a condition shared one status and one cause, which were those of the first report.

**Fix.** A violation of the condition's own rule becomes its cause. If that violation is suppressed and another rule has reported the condition, in either
order, the condition is marked pending, and is activated once the suppression ends.

**Tests.** `internal/engine/ledger/shared_conditions_test.go`. The tester's scripts pass.

A condition that a warning began and that was then activated kept the warning as its cause, so switching that off cleared the critical incident. An activation now makes
the own rule the cause (`TestActivatedConditionOutlastsTheWarningThatBeganIt`).

**Cost.** The stored status of a condition had a further flag, which [a set of causes](bug-shared-condition-has-one-cause.md) has replaced.
