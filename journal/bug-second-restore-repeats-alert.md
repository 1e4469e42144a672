# A second restore lists an alert twice in the fleet's feed (open)

- **Found by** an independent tester (a model), with random moves and restores.
- **Symptom.** A cell raises an alert, and the cluster moves. Both cells lose their data, and the new owner raises the alert again. The first cell is then restored from a backup that has it.
- **Cause.** No feed and no copy had the alert when it was raised again, so neither is marked as a repetition.
- **Why it is open.** Two designs were rejected, and none was built. If the restored cell hid its alert, a copy that names that cell could later mark the other as a repetition too,
  and the fleet's feed would have neither. Dropping repeats while the feeds are merged needs every earlier ID, which a cursor does not have.
- **Test.** `second_restore_repeats_alert.py` is the expected failure.

For a follower of the feed no fix is possible. It has read the first alert, and when the action is sent again, no running cell has any trace of that one. The state equals that of an action which
was never evaluated, and which must alert. Only a later read from the start could omit one of the two. No code was attempted for that.
