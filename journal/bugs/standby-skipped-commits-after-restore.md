# A standby skipped the commits after a restore of etcd during an outage of the cell

**Found by** an independent tester (a model), on real processes.

**How it showed.** The cell was down, etcd was restored, and the holder died. The standby started the next epoch at the newest revision, so three violations since the restore were in a lost window.

**Cause.** A standby that had detected a restore waited for the lease, and buffered nothing.

**Fix.** After 10 s without the cell it starts the next epoch itself, as it does for a changed mapping. Two comparisons with the former epoch's versions no longer apply to such a buffer, because a restored store is behind them:
the one that discards a buffer which would repeat commits, and the versions that former holders can have used. A first attempt still ranked the buffer as behind by its last revision, which the tester's script showed.

**Test.** `TestStandbyBuffersTheCommitsAfterARestoreDuringAnOutage` in `internal/source/agent`.

**Cost.** One load of the cluster in each standby.
