# A new directory called the alerts of a drained cell expired

**Found by** a tester (a model), who read the fleet's feed throughout a failover of the directory's cell.

**How it showed.** For about a second an existing alert was 404, and the feed said that the drained cell's alerts had expired. A follower that connected then never got them.

**Cause.** The successor answered as the directory before it had copied those alerts, and their absence read as a loss. Reading the code showed two more forms: the first part of a larger copy read as the whole,
and a 404 from a cell with another cell map was final too.

**Fix.** The directory answers 503 until it has the copy or the record of its loss. From feature version 4 on each part names the copy's last `seq`, so a partial copy waits too, and is resumed. The 404 is retried.

**Test.** `TestNewDirectoryAwaitsTheLastPartOfARemovedCell`.

**Cost.** None measured.
