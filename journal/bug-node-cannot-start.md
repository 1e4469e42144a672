# An unreadable segment or one wrong `--shards` kept a node down

**Found by:** an independent tester (a model).

**How it showed:** a node of three exited at each start if a log segment gave EIO. An empty replacement that had started once with a wrong
`--shards` refused the right value too.

**Cause:** a read error at the start was fatal, although the same error counts as damage later. A node writes a frame with its group count
before it has a cell.

**Fix:** EIO and EBADMSG cut the log as other damage does, and the node recovers from its peers. A log with another group count is discarded
if it has never had a cell.

**Test:** `TestUnreadableSegmentCountsAsDamage`, `TestWrongGroupCountDoesNotStickToAnEmptyDisk`.

**Cost:** none known.
