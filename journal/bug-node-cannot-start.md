# An unreadable segment or one wrong `--shards` kept a node down

**Found by:** an independent tester (a model).

**How it showed:** a node of three exited at each start if a log segment gave EIO. An empty replacement that had started once with a wrong
`--shards` refused the right value too.

**Cause:** a read error at the start is fatal. A node writes a frame with its group count before it has a cell.

**Fix:** a log with another group count is discarded if it has never had a cell. The read error is still fatal, and its message now gives
the remedy. An attempt to treat EIO as damage was undone: an independent tester (a model) showed that one transient error then deleted an
intact log, and on every node the whole cell's data.

**Test:** `TestWrongGroupCountDoesNotStickToAnEmptyDisk`, `TestTransientReadErrorKeepsTheLog`.

**Cost:** after a lasting read error, an operator must empty the data directory.

**Still open:** a node cannot tell a lasting EIO from an outage of shared storage, so no local rule may discard its log. That is safe only while the other nodes
have a quorum without it. Asking them needs the membership and the cell's identity, which are in the unreadable log. A start without a log, which asks the
addresses in `--peers`, is possible but was not built. The node loses no data and gives no answer meanwhile.
