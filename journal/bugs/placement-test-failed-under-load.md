# The test of placement failed once on a busy machine

**Found by** `TestNewClustersGoToTheirPinOrTheLeastLoadedCell`, which saw 2 and 4 clusters instead of 3 and 3. It then passed 60 of 60 runs on a machine with four runnable threads for each core.

**Cause.** The failed run left no log. A cell that does not report its load within a second is left out of placements for 5 s, as documented, and pausing a cell for 1.3 s gives such counts. The test assumed that no process stalls for that long.

**Fix.** The home cell logs a placement without a cell. The test checks the owner of each cluster instead of the totals alone, and accepts another owner only with that line for that cluster.

**It failed again** without a timeout, through [a bug of the node](new-node-reports-no-memory-limit.md), which may also explain the first failure.
