# Delayed warnings locked out every cluster

**Found by** a tester (a model). The second case was a known issue.

**How it showed.** 150,000 warnings within their delay filled the memory limit. Every cluster then got 429 for the 120 s observed, and no warning paged. And gaps that filled at once could open delayed records beyond any limit.

**Cause.** Only a review frees a delayed record, and it covered only clusters that were current. A cluster that is refused, or evaluates a backlog, is not. The bound of 4,096 records was for each cluster, without a total.

**Options.** Reviewing refused clusters frees nothing until the delay has run out, and nothing of the records that have ended. A constant total would not follow `--memory-limit`.

**Fix.** Once the delayed records exceed a sixteenth of the limit, the leader's review names a count. Each cluster that has as many pages its running delays as storms, as it does at 4,096, and forgets the others. That leaves half of the share. It needs feature version 4.

**Tests.** `TestDelaysBeyondTheirMemoryPageAsAStormInAnUncheckedCluster`, `TestIncidentsBehindGapsAreReducedToTheirMemory`.

**Cost.** Under that pressure, warnings page before their delay has run out.
