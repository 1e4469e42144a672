# A drain of a cell whose alerts have all expired loses the end of its feed (open)

- **Found by** an independent tester (a model).
- **Symptom.** A cursor that had missed those alerts no longer gets a notice. After an earlier interrupted drain, the copied alerts return instead, and a cursor beyond them counts as lost.
- **Cause.** The archive takes its last `seq` from the alerts that it copies.
- **Why it is open.** It was found too late for a tested fix, and none was attempted. The closed cell would have to report its last `seq`, and the archive to store it without a block.
- **Test.** `TestOpenBugArchiveOfACellWithOnlyExpiredAlertsLacksItsLastSeq` is the expected failure.
