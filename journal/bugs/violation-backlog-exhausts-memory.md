# A backlog of violations was a crash loop

**Found by** a tester (a model), on a cell of three with 3 GiB each.

**How it showed.** 60 clusters each delivered 15,000 actions at once, half of which over-committed a counter of 300 tenants. A majority was killed, and again after each restart.

**Cause.** A step builds all its alerts at once, here about 60 MB. The bound on unpublished output applied only between steps, so every cluster could hold one.

**Options.** Ending a step by its output would move the step boundaries, and so the digests. A log of release 0.3.0 could not replay that way, and its crash loop would stay. Scheduling changes no result.

**Fix.** A task reserves 16 times its weight in one of three pools before it starts, and its unpublished output stays in that pool. Tasks of like size share a pool, so a small one never waits behind a backlog.

| Attempt | Peak of the three nodes |
|---|---|
| The pools | 2,244 to 2,268 MiB. The parts of a split step shared one array, so 1.3 GB stayed live that counted as published. |
| Each part has its own array | 1,785 to 2,092 MiB, with garbage. The directories that release 0.3.0 had left replay within 1,651 MiB, and lose nothing. |

**Test.** `TestBacklogsOfAlertsAreEvaluatedAsFastAsTheyArePublished`.

**Cost.** A few additions for each task. A node with 3 GiB runs at most six tasks of the largest size at once.
