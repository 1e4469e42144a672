# One cluster's gap filled the disks of the followers

**Found by** an independent tester (a model).

**How it showed.** The leader had more space, and kept accepting actions behind the gap. The followers used up their reserve, and every cluster got 429. With one node down,
the other follower reached 0 bytes and the cell lost its quorum.

**Cause.** The refusal at twice the reserve looked only at the local disk. The other levels counted an unreachable member as having space.

**Fix.** Nodes report that level too. Each level applies once a member is at it and the reachable members above it are no majority.

**Test.** `TestDiskLimitsApplyWhenNoMajorityHasSpace`.

**Cost.** The field `disk_near_reserve` in the reports between peers. With one of three nodes down, one low disk makes the cell refuse actions.
