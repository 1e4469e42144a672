# A cell whose disks hung paged nobody

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** With fsync blocked on a majority, no action was acknowledged. No page was sent, the watchdog went on, and `quorum` and `/readyz`
stayed healthy.

**Cause.** Quorum was proved by ReadIndex, which needs no write. The incident about the unchecked cluster needs a commit, so it never opened.

**Fix.** The leader commits an empty command before each watchdog, and a failure of that counts as an outage, which the node reports by itself. A node
also discards its proofs of quorum once a log has had uncommitted entries for 10 s in which no log committed.

**Tests.** `TestCellThatCannotCommitPagesAndSendsNoWatchdog` and `TestCellWhoseDisksHangHasNoQuorum`.

**Cost.** One small control entry for each watchdog, and at most one a second while a receiver fails. A cell whose commits stall for 10 s refuses
confirmed reads too.
