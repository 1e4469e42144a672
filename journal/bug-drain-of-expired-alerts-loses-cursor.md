# A drain of a cell whose alerts had all expired lost the end of its feed

- **Found by** an independent tester (a model).
- **Symptom.** A cursor that had missed those alerts no longer got a notice. After an earlier interrupted drain, the copied alerts returned instead, and a cursor beyond them counted as lost.
- **Cause.** The archive took its last `seq` from the alerts that it copied.
- **Fix.** A closed cell reports its last `seq`. If the copy finds no alert although the archive ends before that, a command without alerts sets the archive's end and hides its earlier blocks.
- **Rejected.** Reporting the last expired `seq` instead: more can expire between the report and the copy, while the end of a closed cell's feed is final.
- **Tests.** `TestArchiveOfACellWithOnlyExpiredAlertsHasItsLastSeq`, and `TestCursorBeforeTheExpiredAlertsOfADrainedCellGetsANotice` with real processes.
- **Cost.** The optional field `last_alert_seq` of a cell's load. The stored archive has no new field.
