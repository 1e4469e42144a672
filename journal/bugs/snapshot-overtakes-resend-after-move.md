# A snapshot overtook kept actions after a restore and a move

**Found by** a tester's random operations on a fleet with an archive.

**Effect.** About 60 acknowledged actions of each cluster became a lost window, although the running source had kept them.

**Cause.** A snapshot waited only for the kept batches of its own cell and of servers that the cell map no longer lists. Reading the code showed two more ways:
a kept batch moved only with its first cluster, and the route was looked up again between the wait and the request.

**Fix.** A snapshot waits until its cell has the kept actions of all its clusters, from whichever servers. Kept batches are split by route when the cell map changes, and the snapshot goes to the servers that were checked.

**Test.** `TestSnapshotFollowsTheKeptActionsOfAMovedCluster`.

**Cost.** A client that routes by a cell map decodes the batches that it keeps once after each read of that map.
