# `recover` revived a deleted cluster, whose violations read `clear`

**Found by** an independent tester (a model).

**How it showed.** The surviving node had the deletion in its control log, and only a part of the cluster's action log. The cluster returned without verdicts, and a window with a violation read `clear`.

**Cause.** The deletion had emptied the verdict store, and the dispute covered only the versions after the remaining input.

**Fix.** A dispute of an epoch that the store lacks starts at version 1.

**Test.** `TestClusterThatARecoveryRevivesIsUnchecked`.

**Cost.** None.

**Still open.** A source that resends the lost actions to that epoch raises their alerts again (`TestOpenBugRevivedClusterRepeatsAnAlert`), because
the verdicts that would mark them as repeats are deleted. Repeating the deletion during the reconciliation would fix it. That was not built.
