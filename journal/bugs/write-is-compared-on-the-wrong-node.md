# A write was compared on the wrong node

**Found** by a test of real processes, before any release had it. A write on the second common node of two volumes was missed, and one on an unshared node alerted.

**Cause.** A volume with a label affinity, and each of its pods, held only the first common node.

**Fix.** The volume holds each node that it shares with a pinned volume, at most 64, and a pod holds only its own. A pod still holds each pair of affinities, so the false alert remains between two label affinities, which is a known issue.

**Test.** `storage-affinities.txt`: the scripts that start with "pod writes".
