# A cell ignored an expected cluster whose home was another cell

**Found by** an independent tester (a model).

**How it showed.** A cell expected a cluster that was pinned to it, and whose agent never started. No status listed it, nothing paged, and `status --exit-code` was 0.

**Cause.** Only the home of an unreported cluster listed it, also if the cells had separate configurations.

**Fix.** Without a shared configuration, each cell lists the unassigned names that it expects, except those that are pinned to another cell and have another home. Once
another cell gets the cluster, a review resolves the incident as `moved`. Nothing had resolved such an incident before.

**Test.** `TestExpectedClusterPagesUntilItReportsAtItsPin` in `test/cells`.

**Cost.** Cells with separate configurations that expect the same unpinned name each page for it. A review has the further field `reassigned`.
