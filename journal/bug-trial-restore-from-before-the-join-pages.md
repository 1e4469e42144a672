# A trial restore paged if its backup was from before the join, or the directory was down

- **Found by** an independent tester (a model).
- **Symptom.** The trial sent `cluster-unchecked` to the real receivers while the real cell was current.
- **Cause.** Only a stored confirmation of another instance marked a restore, and only the directory could call it a trial. A running cell that awaits `cells add` has no
  confirmation either and also gets 409, but must page.
- **Fix.** The node's own record of the restore counts too. Such a cell is a trial if the directory refuses it and has registered another instance. Any restored cell is a trial
  if a confirmed instance of its cell answers [its probe](bug-restore-with-refused-credentials-is-silent.md).
- **Tests.** `TestTrialRestoreOfABackupFromBeforeTheJoinIsSilent`, `TestTrialRestoreIsSilentWhileTheDirectoryIsDown`.
- **Cost.** Each node of a restored cell that has yet to join sends probes.
- **Still open.** A trial outside a fleet, or one that gets neither answer, [equals a real restore](bug-trial-restore-reports-lost-quorum.md#still-open).

**A bug of that fix,** found by an independent tester (a model): the followers of a cell that was once restored, and awaited `cells add`, reported no lost quorum, because only
the leader probed. Followers now do too (`TestFollowerOfARestoredJoiningCellIsATrialOnlyIfAnotherInstanceAnswers`).
