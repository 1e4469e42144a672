# A node change repeated a volume conflict

**Found** by a test of real processes, before any release had it. A standing conflict of two label affinities alerted again when a node left or joined.

**Cause.** The counter was named by the lowest common hostname.

**Fix.** It is named by the pair of affinities, so the alert no longer names a node.

**Test.** `storage-affinities.txt`: "common nodes of two conflicting affinities change".
