# A standby took its snapshot of a restored etcd up to 10 s late

**Found by** an independent tester (a model), on real processes, while testing [the earlier fix](standby-skipped-commits-after-restore.md).

**How it showed.** etcd was restored in the first 10 s of an outage of the cell. The holder started the next epoch at revision 198, and the standby at 213.
The standby reconnected 3 s earlier and sent its snapshot, so the holder discarded its buffer. 3 of 12 violations were in the epoch's first lost window.

**Cause.** A standby waits for `outageTimeout` before it starts an epoch, and then used the store's newest revision.

**Fix.** The standby reads the revision when it detects the restore, and takes the snapshot there. It uses the newest revision only if the store has compacted that one.
It does not read that revision from the recording, which can have the abandoned history. An offer of the lease was considered and not built: it delays delivery by 30 s, and saves nothing if the holder has died.

**Test.** `TestStandbyStartsEpochAtTheRevisionAtWhichItDetectedTheRestore` in `internal/source/agent`, which missed 2 of 30 alerts without the fix.
The tester's script gives 12 of 12 alerts in 2 of 2 runs with the API server source, and in 8 of 10 with the etcd source.

**What remains.** An epoch starts where its agent has confirmed the restore, and earlier commits are in its first lost window. One of the two failed runs kept its logs:
the discovery of both agents had timed out against the restarting API server, so both confirmed the restore at revision 213, and neither had the three commits.
A standby that alone confirms it late and reconnects first still replaces the holder's earlier snapshot: `TestOpenBugLateStandbyReplacesTheEpochOfARestore`. That takes an offer of the lease which compares the two revisions.

**Cost.** One read of the revision in each standby for each restore.
