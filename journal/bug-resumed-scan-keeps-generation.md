# A slow reader of the fleet's alerts was told that its cursor was lost

- **Found by** an independent tester (a model).
- **Symptom.** After a restore that lost nothing, the list ended with a false 409.
- **Cause.** A resumed scan advanced its `seq`, but kept the generation of the first cursor.
- **Fix.** It advances both.
- **Test.** `TestReadAlertsResumesAbortedReplyWhileItMakesProgress`.
- **Cost.** None.
