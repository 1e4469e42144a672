# A move was decided while the directory's cell was down

- **Found by** an independent tester (a model).
- **Symptom.** No cell accepted the cluster for the whole outage, and the move could not be cancelled.
- **Cause.** The source contacted the directory only before the transfer, but the target's commit needs it.
- **Fix.** The source contacts it again just before the decision. Only a failure between those two steps still makes the cluster wait.
- **Test.** `TestMoveIsNotDecidedAfterTheDirectoryHasFailed`.
- **Cost.** One more commit in the pause of a move. Not measured.
