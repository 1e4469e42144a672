# One paused etcd follower stops the etcd source for about 35 s

**Found by** an independent tester (a model).

**How it shows.** `--etcd-endpoints` lists three members, and one freezes. The agent and then its standby release the lease. The status is `unchecked`, and nothing is lost.

**Cause.** Reads and watches go round robin, and the keep-alive drops a member only after 15 s. `Connect` reads once for each kind, and so always meets the frozen member.
The standby's idle connection takes as long again.

**Fix.** None was tried.

**Test.** `paused_etcd_follower_stalls_etcd_source.py` is the expected failure.

**Later.** Fixed by [using one member at a time](etcd-members.md). `TestEtcdSourceContinuesWhileOneMemberIsFrozen` replaces the script.
