# A follower at a replaced cell missed every later cell

**Found by** a tester (a model), in four variants of a failover whose old nodes run again.

**How it showed.** `alerts --fleet --follow` returned to its replaced cell, and then lacked all 20 alerts of a cell that was added later, without a notice for that cell.

**Cause.** Such a node no longer synchronizes its cell map, and still served the fleet's feed from it.

**Options.** Refusing whenever the directory is not reached would end the feed in each outage of that cell. A background task cannot ask, because the other cells do not trust a removed cell's certificate.

**Fix.** While its cell is not synchronized, a node with a follower reads the other cells' maps every 2 s, with the follower's token. Once a later map has a further cell, it ends its followers and answers 503 for the fleet.
The client then takes another cell, and does not return to one whose map lacks a cell.

**Test.** `TestCellThatLacksALaterCellEndsTheFeedOfTheFleet`.

**Cost.** While the directory is down, each follower causes one more request to each cell every 2 s. The first alerts of the new cell are up to about 6 s late.
