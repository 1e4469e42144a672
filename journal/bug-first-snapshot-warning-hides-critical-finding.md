# A critical over-commit in a first snapshot never paged if its alert was a warning

**Found by** an independent tester (a model).

**How it showed.** A node was over-committed before the agent started, and had a static pod. The alert was `admission-overcommit`, and the critical finding had no incident.

**Cause.** A first snapshot pages only critical conditions, and the tracker read the severity of the alert's rule instead of the finding's.

**Fix.** The finding's severity counts too. The warning's delay still applies, because reordered reports of a kubelet can cause it.
The subject pages under the finding's rule. A first version kept the warning's, and paged twice if a configuration activated the condition during the delay.

**Test.** `TestFirstSnapshotPagesALastingCriticalFindingOfAWarning`.

**Cost.** None.
