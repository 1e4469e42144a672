# `usage` failed across a restore

**Found by** a fleet test, and listed as a known issue.

**Cause.** Any time that the archive lacks was an error for `usage`, although `report` listed it as a gap.

**Fix.** `usage` sums both sides, lists the gap as `unarchived` for each cluster, and marks the rows as uncertain. It still fails if the archive lacks the start, or has nothing later.

**Tests.** `cells`: `TestUsageSumsBothSidesOfARestore`; `e2e`: `TestIndexAndReportContinueAfterARestore`. **Cost.** None.
