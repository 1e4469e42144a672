# A node that was left out of a restore undid it

**Found by:** an independent tester (a model).

**How it showed:** the restored nodes joined the old cell and replayed its later log, with no error. After the rewrite of the core, two
restored nodes of three waited but advised `plimsoll recover`, which does the same.

**Cause:** a restored backup looked like any checkpoint of the old cell.

**Fix:** `restore` writes the file `RESTORED`. While it exists, the node joins only a cell that formed from this backup and knows no earlier
incarnation of it. Otherwise it waits for formation, names the peer, and logs why.

**Test:** `TestNodeLeftOutOfRestoreKeepsCellFromForming`, which also restores one backup twice.

**Cost:** one new file in the data directory. A backup can no longer seed one node of a running cell; an empty directory does that.
