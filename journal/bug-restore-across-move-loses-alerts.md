# A restore across a move lost alerts, or listed them twice

- **Found by** an independent tester (a model).
- **Symptom.** A cell was backed up, raised an alert, gave the cluster to another cell and was restored. After a resend the verdict said `violation`, and
  `alerts --fleet` had no alert. If the cluster had alerted in the other cell and returned, that alert appeared twice.
- **Cause.** Verdicts move, and alerts stay. A restore rolled back only one of the two: the new owner took the resend for a duplicate, or the restored owner evaluated
  actions whose alerts were in another feed.
- **Fix.** A move carries copies of the cluster's alerts, most of them before the fence. A restored cell appends those that it has lost to its feed. Before it opens a cluster that
  arrived after its backup, it copies that cluster's alerts from every feed. An action with a copy raises its alert with `first_raised_in`, which the fleet's feed leaves out.
- **Rejected.** An alert that is rebuilt from its verdict has no evidence. Dropping the repetition from the cell's own feed would leave the restored cell without the incident.
- **Tests.** `TestRestoredCellRecoversTheAlertsOfAClusterThatHasLeft`, `TestFleetListsAnAlertOnceThatARestoredCellRaisesAgain`, `TestMovedAlertsAreRecoveredOnceAndExpire`.
- **Cost.** A move also copies the cluster's retained alerts. The copies take disk outside `retention.alert_bytes`, and a node that copies a checkpoint fetches them before it is ready.
  A cluster that arrived after the backup waits until every cell answers. One endpoint, one field of an alert, and two commands of the verdict store.
- **Limits.** A move from before this change, or a deletion of the cluster, leaves no copies. A recovered alert reaches a webhook for alerts only with the cell's next alert.

**Bugs of that fix,** found by an independent tester (a model), with their tests in `second_move_test.go`:

- A move from a cell with an empty feed copied every alert again during the fence: 3.2 to 4.5 s for 500,000. Only the first export now has them.
- An alert counted as a repetition of a deleted cluster's alert with the same ID. The summary, time and changes must now be equal too; the summary alone was not enough.
- `explain` missed an alert whose cluster had returned with the `seq` of a repetition. It now searches the feed.

**A bug of that repair,** found by an independent tester (a model): the agent states the time at which it reads a commit, so a resent action had another `time`, and its
alert was in the fleet's feed twice. The time is no longer compared (`TestOtherAlertWithTheIDOfACopyIsNoRepetition`).
