# After a restore with a failed store, followers held every action for 30 s

**Found by** a tester (a model), as a regression of [the wait for a timeline](report-after-restore-omits-or-repeats-violations.md), before any release had it.

**How it showed.** The leader acknowledged after 1.5 s. Both followers held actions and heartbeats for 30 s, and again after each restart.

**Cause.** Only the leader uploads, so only it saw the store fail. The timeout ran from a process's first request.

**Fix.** A follower lists the timelines once when it starts to wait, and stops waiting if that fails or takes 2 s. No node waits later than 30 s of cell time after the restore.
A shorter timeout on followers would have let actions precede the upload of a large checkpoint.

**Test.** `TestFollowersOfARestoredCellDoNotWaitForAFailedStore`.

**Cost.** One listing for each follower. With a store that can be read but not written, a follower still waits until those 30 s have passed.
