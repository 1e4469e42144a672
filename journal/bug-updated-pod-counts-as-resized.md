# A scheduler's over-commit in a snapshot was only a warning if a pod's spec had been updated

**Found by** an independent tester (a model).

**How it showed.** A scheduler bound 6 CPUs to a node of 4 before the agent started. One pod had had a scheduling gate or a new image, and the alert was `admission-overcommit`.

**Cause.** `adaptPod` took a generation above 1 for a resize, which the kubelet decides.

**Fix.** A resize also leaves an entry with the subresource `resize` in `managedFields`. On a real API server it outlasted later updates. Where `managedFields` were cleared, the generation still decides.
A static pod on the node still gives the warning, because no object shows which pod came last. That [pages if it lasts](bug-first-snapshot-warning-hides-critical-finding.md).

**Test.** `TestSnapshotTellsAResizeFromAnotherUpdateOfTheSpec`.

**Cost.** None.
