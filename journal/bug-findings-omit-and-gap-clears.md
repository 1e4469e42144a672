# Findings omitted a standing condition, and a coverage gap resolved an incident

**Found by** an independent tester (a model).

**Symptom.** With `node-overcommit` or `unallocated-claim` off, a standing `capacity-shrunk` or `release-in-use` had an open incident and no finding.
A snapshot that could not list pods resolved an over-commit as `cleared`.

**Cause.** Findings were filtered by the rule that lists a condition, not by the one that reported it. A condition ended with its last object, even if the source had only lost sight of that.

**Fix.** A reported condition is a finding whatever other rule is off. It does not end while its rule is uncovered; the review at the end of the gap ends it if its objects are still gone.

**Test.** `TestReportedConditionIsFindingWhileAnotherRuleIsOff`, `TestReportedConditionOutlastsCoverageGap`.

**Cost.** An incident that is repaired during a coverage gap of its rule stays open until the gap ends. Speed: not measured.
