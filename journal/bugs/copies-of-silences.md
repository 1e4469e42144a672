# The copies that a move made of a silence outlasted it, and exhausted the limit

**Found by** a tester, with moves and drains on real cells.

**Effect.** After `silences expire`, the copy for a moved cluster muted its critical pages until the original end. A drain of 60 clusters with 20 cell-wide silences reached the limit of 1,000, and 13 clusters lost their own silence.

**Cause.** A move copied each cell-wide silence for its cluster, under another ID and without a link to the original. The target discarded what exceeded its limit, or had the ID of another silence.

**Fix.** The target keeps one copy of each original, with a list of clusters, and a cluster that returns needs none. A move can exceed the limit, and renames a silence whose ID is taken.
While a cell has a copy in force, its leader reads the other cells' silences once a second, and ends the copies of expired ones.
Sending the expiry from the original's cell was rejected: it fails while any cell is down, and misses a copy that a move has staged but not installed.

**Cost.** Feature version 4, and one request a second to each other cell while a copy is in force. Copies from before that version stay unlinked.

**Tests.** `TestExpiryOfASilenceUnmutesAMovedCluster`, `TestReturnedClusterHasNoCopyOfItsCellsSilence`, `TestCopyCoversOnlyMovedClustersAndEndsWithItsOriginal`, `TestDrainKeepsEverySilence`.
