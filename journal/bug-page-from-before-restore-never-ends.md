# A page from before a restore never ended

**Found by** an independent tester (a model).

**How it showed.** An incident opened after the backup, and the cell was restored. If the cluster then moved, or the incident was that of a fleet limit,
Alertmanager went on firing with an end ten years ahead, and a webhook got no list that covered it.

**Cause.** The restored cell ended lost incidents only for clusters that were `current` in it. That left out moved, retired and deleted clusters, and the
incidents without a cluster.

**Fix.** `listReconcilable` decides for both kinds of receiver.

- A move hands the time of the restore to the target, for each URL that both cells notify. Only the target knows which incidents a resend has reopened.
- The cursor of any other URL remembers the cluster, as it does after a deletion.
- An incident without a cluster names its cell, so that no cell ends another's. It ends once no fleet limit can be exceeded without a page.

**Test.** `internal/alerting/notify/restore_scope_test.go` and `TestWatcherIsUndecidedWhileABreachMayBeUnpaged`.

**Cost.** Optional fields in a cursor and a handover; the annotation `plimsoll_cell`; `cell` in some webhook messages; the key `cell:NAME` in `open_incidents`.

**What remains.** A cell that is switched off within about two minutes of its restore has not ended its own lost incidents. Nor can a cell end those of a
cluster whose name neither its backup nor the directory has, and that never reports again. The expected failures are in `internal/alerting/notify/open_bugs_test.go`.

- An attempt ended every unrefreshed alert of an unknown cluster. It also ended the page of another cell that was down, and was not kept. The cell cannot know either whether such a breach has ended.
- A cell that is off sends nothing. Ending the pages sooner, or letting them expire at the receiver, would resolve breaches that still stand, so neither was built.

**A regression,** found by another tester (a model). Outside a fleet, a restored cell ended the live page of a cluster that it had retired and another cell checked.
It now leaves an alert that is still refreshed. A cell without a name sends a webhook no list for a retired or deleted cluster, whose lost incidents therefore stay open there
(`TestRestoreOutsideAFleetEndsNoLiveIncidentOfARetiredOrDeletedCluster`).
