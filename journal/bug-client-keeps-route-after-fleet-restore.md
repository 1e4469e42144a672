# A running source kept a route that a restore of all cells had discarded

**Found by** an independent tester (a model).

**How it showed.** A cluster moved after the backups, and every cell was restored. `plimsoll send` followed redirects without end, and the agent exited on a 307.
The same happened if the cell map had been edited after the backups, and the cluster later moved to an added cell.

**Cause.** The client never accepted a lower revision of the cell map, or a lower generation of a move. A confirmed directory continues from those of its backup.

**Fix.** After eight redirects of one request, the client replaces its routes by the directory's.

**Test.** `TestClientLearnsAnEarlierRouteFromARestoredDirectory`.

**Cost.** A read of the whole cell map for each such query, and at most one a second for batches. If a lagging node of the directory's cell answers,
the client has its older map until the next redirect, as a new client of that node would.
