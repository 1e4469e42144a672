# `cells add --dedicated` was ignored for a listed cell

**Found by** an independent tester (a model), from the code.

**How it showed.** The command succeeded, and the cell went on taking unpinned clusters.

**Cause.** `setServers` read the flag only for a new cell.

**Fix.** The command is refused for a listed cell that takes unpinned clusters. It can still be repeated for a dedicated one.

**Test.** `TestListedCellThatTakesUnpinnedClustersCannotBeAddedAsDedicated`.

**Cost.** None.
