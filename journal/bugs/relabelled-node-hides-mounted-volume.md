# A relabelled node hid a mounted volume

**Found** by a test of real processes, before any release had it. A second tenant bound the path that a pod still used on a relabelled node, and was `safe`.

**Cause.** The pod held only its volume's affinity, and overlaps use present labels.

**Failed attempt.** The pod held the path on its node for reading. The volume could not erase that use, so the next tenant got a false alert.

**Fix.** A node on which a pod mounts the volume counts as selected, so a volume that is pinned to it overlaps. A second label affinity is still missed, which is a known issue.

**Test.** `storage-affinities.txt`: "node is relabelled under a mounted volume". It costs one index entry for each such pod.
