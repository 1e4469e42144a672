# `recover` revived a deleted cluster, whose violations read `clear`

**Found by** an independent tester (a model).

**How it showed.** The surviving node had the deletion in its control log, and only a part of the cluster's action log. The cluster returned without verdicts, and a window with a violation read `clear`.

**Cause.** The deletion had emptied the verdict store, and the dispute covered only the versions after the remaining input.

**Fix.** A dispute of an epoch that the store lacks starts at version 1.

**Test.** `TestClusterThatARecoveryRevivesIsUnchecked`.

**Cost.** None.

That left [repeated alerts](bug-revived-cluster-repeats-alerts.md).
