# A follower of a restored cell that awaited the directory reported no lost quorum

- **Found by** an independent tester (a model).
- **Symptom.** A cell was restored in place while the directory was down. Its leader and one follower died, and the third node sent no `quorum_lost`.
- **Cause.** Only a leader, or a follower of a joining cell, found out whether the restore was a trial.
- **Fix.** Every follower probes its cell's listed servers, and counts as the real cell if it finds its own instance there and no confirmed other one.
- **Test.** `TestFollowerOfARestoredCellIsNoTrialIfOnlyItsInstanceAnswersAtItsServers`.
- **Cost.** Those probes, every 2 s until the confirmation.
- **Limit.** A follower stays silent at addresses that no file lists, or while a directory that answers has another instance registered. The leader's pages and the watchdog remain.

**A bug of that fix,** found by an independent tester (a model): a follower of a refused trial counted as real after one restart of the directory. It now remembers that the directory had another
instance (`TestFollowerStaysATrialOnceTheDirectoryHasNamedAnotherInstance`).
A third tester showed that this silenced followers after a restore of the whole fleet, so the instances of a directory that is not complete do not count
(`TestFollowerIgnoresTheInstancesOfARestoredDirectory`).
