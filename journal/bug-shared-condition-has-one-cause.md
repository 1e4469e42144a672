# Switching one rule off cleared a condition that another had reported

**Found by** a developer (a model), while fixing [a related bug](bug-warning-hides-shared-condition.md).

**How it showed.** `capacity-shrunk` and `admission-overcommit` had both reported one over-commit. Switching the first off resolved the other's incident, although the node
was still over its limit. Switching `node-overcommit` off did the same to an incident of `capacity-shrunk`.

**Cause.** A condition had one cause, although up to three rules share its key.

**Fix.** A condition has the set of the rules that have reported it, and clears only when all of them are off. A second set has the rules whose violation is suppressed, so
switching either warning on again activates it.

**Test.** `TestSharedConditionLastsUntilEveryRuleThatReportedItIsOff`.

**Cost.** A checkpoint can have several `condition` records for one condition, which an earlier commit refuses. An earlier commit's checkpoint names only one rule, so a
condition in it learns of the others at their next violation. Verdicts do not change. A cell that replays such a switch from an earlier commit's log computes other cleared
keys, and disputes that result.
