# A summary of standing findings resolved after a coverage gap, or did not open for a warning's rule

**Found by** a developer (a model) who read the code, and by an independent tester (a model) for the second case.

**How it showed.**

1. An `existing-conditions` incident that a change from `record` to `page` had opened resolved as `cleared` after a later coverage gap, although its findings stood.
2. `capacity-shrunk` went from `record` to `page`, and nothing opened for the critical over-commit that it had left.

**Cause.** Such an incident follows the finding counts, and a gap removes its rules from them. A change of mode was judged by the severity of the changed rule, and not by that of its findings.

**Fix.** Counts that a gap hides end no member of an incident. A rule that shares a condition enables the rule of that condition.

**Test.** `uncovered_findings_test.go` in `internal/alerting/incident`.

**Cost.** The tracker has only counts, so in case 2 it pages every finding of the rule that has no critical incident, whichever rule left it.
