# Bugs of backups and restores

## After a restore of the cell, the agent left a gap open

**Found by** an independent tester (a model).

**Symptom.** A cell was backed up, acknowledged one more action, and was restored. Every later action waited behind a gap until the gap timeout of 30 minutes.

**Cause.** The agent noticed a restore only by the lease's generation, which is the same if no renewal followed the backup. It ignored the status `gap`.

**Fix.** The agent sends in order, so a lasting gap below an acknowledged version is a loss. It keeps one cursor a second for 15 minutes, and after three equal statuses
resumes from the newest one before the gap. That is harmless if nothing was lost. If it has none since its last snapshot, it sends a snapshot after 60 such statuses:
the status also reads `gap` while a large snapshot is evaluated.

**Test.** `TestActionsThatCellLostAreSentAgain` and `TestLostSnapshotIsReplaced` in `internal/source/agent`.

**Cost.** At most 900 cursors in memory. Not measured.

## A cell that is restored from another cell's backup is confirmed

- **Found by** an independent tester (a model) of the operator's tools. **Open.**
- **Symptom.** The fleet's feed has the other cell's alerts twice, and the restored cell pages `cluster-unchecked` for a current cluster.
- **Cause.** `confirmCell` overwrites a confirmation of another name.
- **Failed attempt** (8a876de). Such an instance refused to serve. A second tester showed that it then paged nobody for its own clusters, that a cell restored under a new name never served, and that a later cell map bypassed the check. It was undone.
- **Test.** The expected failure `backup_of_another_cell_is_confirmed.py`.

## A cell of one hid a proven rollback

**Found by:** an independent tester (a model).

**How it showed:** release 0.1.0 served on and reused `seq` although the restart proof showed lost writes. After the rewrite of the core the
node waited, but after 2 s its status named no reason, and `plimsoll recover` said that it was not waiting.

**Cause:** evidence of a loss expires unless rounds keep completing, and only a peer's answer evaluated a round.

**Fix:** a node without peers evaluates its round at each tick. It reports `lost-writes`, also after a reboot, until the disk is put back, a
backup is restored or the loss is accepted.

**Test:** `TestCellOfOneReportsProvenRollback`.

**Cost:** none known.

## A running source kept a route that a restore of all cells had discarded

**Found by** an independent tester (a model).

**How it showed.** A cluster moved after the backups, and every cell was restored. `plimsoll send` followed redirects without end, and the agent exited on a 307.
The same happened if the cell map had been edited after the backups, and the cluster later moved to an added cell.

**Cause.** The client never accepted a lower revision of the cell map, or a lower generation of a move. A confirmed directory continues from those of its backup.

**Fix.** After eight redirects of one request, the client replaces its routes by the directory's.

**Test.** `TestClientLearnsAnEarlierRouteFromARestoredDirectory`.

**Cost.** A read of the whole cell map for each such query, and at most one a second for batches. If a lagging node of the directory's cell answers,
the client has its older map until the next redirect, as a new client of that node would.

## A move hid a cluster that a restore had lost

- **Found by** an independent tester (a model).
- **Symptom.** After `cells move` or `cells drain`, the cluster was listed nowhere, and `status --fleet --exit-code` returned 0.
- **Cause.** Only the restored cell's confirmation listed the cluster, for one record. A move or a cancellation replaced that record.
- **Fix.** The record of such a move, and of its cancellation, has `lost`, and its owner lists the cluster. A confirmation also covers the moves to the cell
  that are pending, whose prepared state the restore may have lost.
- **Test.** `TestClusterThatARestoreHasLostStaysListedAfterMoves`.
- **Cost.** The field `lost` of a move.

## A page from before a restore never ended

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

## Replacing the directory's nodes cut other cells off (partly open)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** All three nodes were replaced, every file was edited, and `cells add` followed. Another cell never got a later configuration, so an over-commit was `safe` while the fleet's status was clean.
- **Cause.** A cell pulls from the servers in its own copy, and in the file as it was at the start.
- **Fix.** After a failed synchronization, a node of a registered cell reads the directory's servers from its file again. It calls and trusts them as it would after a restart.
- **Test.** `TestFailedSynchronizationReloadsTheDirectoryServers`. The tester's script passes.
- **Cost.** One read of the file for each failed synchronization.
- **Remaining.** If the operator neither edits that cell's file nor runs `cells add` while a known node is left, the cell stays cut off, and only its log says so. No code was tried for that, for lack of time.
  `unedited_cell_map_keeps_old_config.py` in `test/knownbugs` is the expected failure.

## A directory that was replaced while it was down served again (partly open)

- **Found by** an independent tester (a model).
- **Symptom.** `cells add` gave a restored directory new addresses while the original was down. Once that returned, both acknowledged its clusters for good.
- **Cause.** The restored one forgot the original's addresses with that edit. The original never asked another cell, and those no longer called it.
- **Fix.** The restored one stores the former addresses, and does not complete while a confirmed instance answers there. A serving directory fetches the other cells' maps, and
  treats a later one with other servers for its cell as if that cell had offered it: it adopts the map and loses its confirmation.
- **Tests.** `TestRestoredDirectoryIsNotConfirmedOnceTheOriginalHasReturned`, `TestReplacedDirectoryStopsServingOnceItReachesAnotherCell`.
- **Cost.** The field `former_servers`, up to a second more before a restored directory completes, and two requests a second from the directory to each cell.

**Still open.** An original that returns after the other's confirmation serves until a cell with the new map answers it. None does in a fleet of one cell, or if the others refuse its certificate.
Until then it has the same disk and the same messages as after an ordinary restart, so only waiting at every start could close that window.
`TestOpenBugReplacedDirectoryWithoutAnotherCellServesAfterARestart` is the expected failure. Two designs were rejected without code:

- The directory waits for another cell at each start. An outage of the others would then stop the checking of its own clusters, and a fleet of one has no cell to ask.
- The replacement keeps calling the former addresses and stops the original. A confirmed trial could then stop the real cell, and a secured original refuses its certificate.

An independent tester (a model) found two further cases in which the original keeps serving. `detectReplacement` ignores a cell that was restored too, because its instance differs, and a layout with the original's own revision. No code was tried for those.

## A reallocation in another namespace or with another kind of hold dropped a frozen charge

**Found by** a fixer (a model), as the remainder of [an earlier fix](ledger.md#release-and-allocation-in-one-transaction-dropped-a-frozen-charge). An independent tester (a model) found the case with a unit.

**How it showed.** A held device is repriced to 0. One transaction releases its claim in use and allocates it in another namespace, or as `exclusive`. 120 of 80 is then `safe`, and the frozen UUID is lost too.
A share of 4 thousandths that was allocated again as 4 whole units stayed charged as 1.

**Cause.** Restating cannot change a namespace or a kind of hold, so the removal took effect, and the device lost its last hold. Restating also takes equal numbers for an unchanged share.

**Fix.** The removal waits for the claim's next `allocate` in any namespace. If it must take effect, the devices of that `allocate` are pinned across the two changes. It also takes effect for a share whose unit has become coarser.
In a finer unit the share keeps its charge, which its pod still uses. A postponed `release` is checked for `cross-tenant-write` at its own position.

**Test.** `TestReplacedHoldInUseKeepsFrozenChargeAndUUID` and `TestReallocatedShareIsChargedInNewUnit` in `internal/engine/ledger`, and `test/model`.

**Cost.** Such a change waits for the shards twice. No format changes. A cell that replays such a transaction from the log of an earlier unreleased commit keeps its stored verdicts, and disputes those that now differ.

## A replacement card inherits the charge of a withdrawn card (open)

**Found by** a model, in an earlier review.

**How it showed.** A card with a held partition was replaced by one with another counter set and the same partition names. Its first allocation was a false `counter-overcommit`.

**Cause.** The ledger takes a known device that consumes a new counter for a rename, and moves the frozen charges.

**Fix.** None is possible without an identity of the card. Apart from their names, the slices equal those of a driver that renames a set and omits a held device, which is a real over-commit. The ledger prefers the false alert to the missed one.

**Test.** An expected failure in `internal/source/kube/adapters/testdata/open-bugs.txt`.

## A restored cell accepted the deleted epoch of a cluster that had arrived later

- **Found by** an independent tester (a model).
- **Symptom.** A deleted cluster moved to a cell, as in a drain. That cell was restored from an earlier backup, and acknowledged the deleted epoch again.
- **Cause.** The number of the deleted epoch moved only with the cluster's state, which the backup lacked.
- **Fix.** The directory's record has `deleted_epoch`. Before it opens the cluster, the owner stores that number in its lease table, from which admission and agents read it.
- **Test.** `TestRestoredCellRefusesTheDeletedEpochOfAClusterThatArrivedLater`.
- **Cost.** One optional field of a record, and one command of the lease table.
- **Limit.** A restore still undoes a deletion if its backup has the cluster's state, or if no record has followed the deletion.

Another independent tester (a model) showed that `cells confirm --drained` dropped the number, which it now keeps (`TestConfirmedDrainKeepsADeletedEpochRefused`). It still lists a deleted
cluster as `unchecked`, because the drained cell may have had a later epoch.
That has [its own entry](fleet.md#a-confirmed-drain-lists-a-deleted-cluster-which-could-not-be-deleted-again).

## A restore across a move lost alerts, or listed them twice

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

## A restore hid the lost window of a cluster that its backup lacked

- **Found by** an independent tester (a model).
- **Symptom.** The source continued with a snapshot. Unchecked versions and the frozen charges were gone, with no page and exit code 0.
- **Cause.** The cell took that snapshot for the cluster's attachment, before which nothing is expected to be checked.
- **Fix.** Before it is confirmed, the cell marks each cluster that it owns and lacks. The mark moves with the incidents. The first window of such a cluster pages, and counts in the status.
- **Test.** `TestSnapshotOfAClusterThatARestoreHasLostReportsItsWindow`.
- **Cost.** One command and two fields of the incidents' state, and `reattached` in the status. The window starts at version 1, because the earlier verdicts are lost too.

**A bug of that fix,** found by an independent tester (a model): a source that resends its first snapshot and all later actions has lost nothing, and still gets the page. The version of
the attachment is lost with the cell, so the cell cannot tell the two snapshots apart.

Two ways to record it were examined, without code. The assignment cannot have it, because an agent's lease creates that record before any version is known. A later record needs a generation,
which refuses the requests in flight and makes every cluster count as moved. A table of its own in the directory would work, except for the clusters of the directory's cell, and needs a new exchange between cells.

**A failed attempt.** A result reported that its snapshot had `prev_version` 0, and the tracker then took that for the attachment. The script passed. But a source that starts again
also sends `prev_version` 0: with a snapshot of version 2000 after the restore, the lost versions 1000 to 1999 no longer paged. That is the first bug again, so the code was dropped.
Nothing in the snapshot tells the two apart.

**The fix** is that table. The owner records the version of a first snapshot, and the copies exchange the table by 32 hashes in the digest that they already send. The earlier of two entries wins, so it
needs no generation, and a restored directory gets the entries of its own clusters from the other cells. The mark of a lost cluster carries its entry, and only a window that reaches that version pages.

- **Test.** `TestFirstSnapshotThatIsResentAfterARestoreLosesNoWindow` restores either cell, and has a resent snapshot beside a later one.
- **Cost.** One entry for each cluster in every copy, 343 bytes more in each synchronization, and a second read of the node's status in it.
- **Limit.** If the cell is lost before the next synchronization, no surviving disk has the version. A resent snapshot and a later one are then the same input, so the window pages, with both explanations.

## `restore` ignored the first SIGINT or SIGTERM

**Found by:** an independent tester (a model), as a lead.

**How it showed:** `restore -` on a stalled pipe kept running after the signal.

**Cause:** `main` turns the first signal into the cancellation of a context, which `restore` does not use.

**Fix:** `restore` resets both signals to their default action. A node already refuses an unfinished restore, which can be run again.

**Test:** `TestRestoreFromAStalledPipeEndsOnSignal`.

**Cost:** none.

## A restore omits a cluster that was created again while the directory was down (open)

- **Found by** an independent tester (a model).
- **Symptom.** A deleted cluster moves, and its next epoch reports while the directory is down. Its cell is then restored, and the fleet is `current` without it.
- **Cause.** The move says that the cluster is deleted, and the record of its new epoch was only in the lost log.
  A cluster that first reports during such an outage is omitted likewise.
- **Failed attempt.** The restored cell ignored `deleted` in a move. The script passed, but a cluster that had stayed deleted came back as `unchecked`, and `TestRestoreListsADeletedClusterOnlyIfItWasCreatedAgain` failed.
- **Why it is open.** With and without the new epoch, the backup and every other cell have the same state, so the restored cell must give one answer for both. Only refusing a new cluster until
  the directory has its record avoids that. It would leave the cluster unchecked in every outage of the directory, which the documentation promises not to do.
- **Test.** `restore_omits_recreated_cluster.py` is the expected failure.

## A restore omitted a cluster that was created again

**Found by** an independent tester (a model).

**How it showed.** A cluster was deleted, its cell was backed up, and its next epoch reported. After a restore, with its source silent, the fleet was `current`
without it. Conversely, a deleted cluster that had moved to the cell after the backup came back as `unchecked`.

**Cause.** The directory knew neither of a deletion nor of later input. A restored cell took a deletion in its backup as final, and every arrival as a live cluster.

**Fix.** The owner creates a record with `recreated` when a deleted cluster has input again. The move of a deleted cluster has `deleted`.

**Test.** `TestRestoreListsADeletedClusterOnlyIfItWasCreatedAgain`.

**Cost.** Two optional fields in a record. Requests that are in flight when the record is committed can get a 503, which sources retry.

**What remains.** As with the assignment of a new cluster to its home, the directory gets the record only at the next synchronization.
The [deleted epoch of an arrival](#a-restored-cell-accepted-the-deleted-epoch-of-a-cluster-that-had-arrived-later) has its own fix.

## A restored cell showed one configuration and evaluated another

**Found by** an independent tester (a model).

**How it showed.** A backup overlapped a `config apply` of an exception. The restored cell showed the earlier configuration, and called over-commits `safe`.
The next `config apply` succeeded and changed nothing.

**Cause.** A backup freezes the control state before it reads the ends of the action logs, so those had a later revision. The highest revision wins
there, and the restored control log used that number again. A forced recovery can leave the logs in the same state.

**Fix.** Before it records a data loss, the control log repeats its configuration until no action log has a higher revision, or another configuration
under the same one. No node is ready until every action log has the revision of that record.

**Test.** `TestRestoredCellEvaluatesUnderTheConfigurationThatItShows`. The tester's script passes.

**Cost.** Such a restore takes one commit longer for each lost revision. The control state stores the revision of each data loss.

## A node that was left out of a restore undid it

**Found by:** an independent tester (a model).

**How it showed:** the restored nodes joined the old cell and replayed its later log, with no error. After the rewrite of the core, two
restored nodes of three waited but advised `plimsoll recover`, which does the same.

**Cause:** a restored backup looked like any checkpoint of the old cell.

**Fix:** `restore` writes the file `RESTORED`. While it exists, the node joins only a cell that formed from this backup and knows no earlier
incarnation of it. Otherwise it waits for formation, names the peer, and logs why.

**Test:** `TestNodeLeftOutOfRestoreKeepsCellFromForming`, which also restores one backup twice.

**Cost:** one new file in the data directory. A backup can no longer seed one node of a running cell; an empty directory does that.

## A restore of etcd with equal objects started no epoch

**Symptom.** etcd was restored, and passed the agent's cursor before the agent read it again. Both histories had only short-lived objects after the backup. The new history's commits had the verdicts of the former one.

**Cause.** The cursor identified a history by the objects at its end.

**Fix.** The cursor also has a witness: the revision and UID of the newest write. An agent that resumes watches from there to the cursor, and requires exactly that write. So does one whose probes have stopped for 5 s, as in a pause.
Deletions need no witness: a short-lived object has a write, and a lasting deletion changes the digest. If the witness is compacted, a binary search finds the oldest revision, and no write may follow that.
The write is also read from etcd by its name, which finds a watch cache that has kept the abandoned history.

| Attempt | Outcome |
|---|---|
| Read only the witness by its name | Not built. It misses a restore in which only the new history has a short-lived object. |
| Verify whenever two batches are 5 s apart | Dropped. The windows of a long backfill are that far apart, so each would be read twice. |
| An unbounded watch | Dropped. After a restart of the API server it would backfill 2,000 revisions to verify a few. The receiver now states its end. |

**Cost.** One more set of watches at each resumption, until their first bookmarks.

**Remaining.** Short-lived objects of custom kinds are no witnesses, because a second watch of such a kind can mark it as failed. Commits that the restored etcd has already compacted cannot be compared.

**Test.** `TestRestoreWithEqualObjectsStartsEpoch` in `internal/source/agent`.

## A real restore with refused credentials paged nobody

- **Found by** an independent tester (a model). [Taking 401 for a refusal](#with-tls-and-tokens-a-trial-restore-on-another-host-paged) caused it.
- **Symptom.** A cell was restored at its own addresses with a revoked fleet token. Its clusters stayed unchecked, and it sent no page.
- **Cause.** The directory gives such a cell the same reply as a trial on an unlisted host, and the cell asked nobody else.
- **Fix.** `/readyz`, which needs no token, has a digest of the instance. A restored cell probes its cell's listed servers. Refused credentials do not silence one that finds itself there.
- **Test.** `TestRestoredCellWithRefusedCredentialsPagesOnlyAtItsServers`.
- **Cost.** Two fields of `/readyz`. Each failed synchronization of an unconfirmed restore takes up to 2 s longer.
- **Limits.** With refused credentials the cell knows only the servers in its backup and its file. A real restore on addresses that neither lists stays silent, and a trial
  on listed addresses pages if the real cell answers at none.

### A restore at unlisted addresses (open)

A trial on a host that cannot reach the real cell has the same backup, file and replies as this restore: the directory refuses its credentials, and no listed server answers.
Whatever makes one page makes the other page, so no fix is possible without a statement by the operator, which the file already is. The status warns of the refused credentials,
the fleet's status is `unchecked`, and the cell's watchdog stays silent, which pages. `TestOpenBugRestoreAtUnlistedServersWithRefusedCredentialsIsSilent` is the expected failure.

## A restored cell did not list a cluster that it owns

- **Found by** an independent tester (a model).
- **Symptom.** While that cluster's source was down, the fleet read `current` and its limits `within`.
- **Cause.** The status listed only clusters with input, not those that the directory had moved to the cell.
- **Fix.** Such a cluster is `unchecked` until its source reports, or until it is retired. Ending that by `clusters delete` was tried first, but the cell has nothing to delete.
  The first version listed every moved cluster without a status. An independent tester (a model) showed that a drain then revived deleted clusters, and that
  the status of one cluster listed the others as lost. The cell now records the candidates when it is confirmed, assigned ones too.
- **Test.** `TestRestoredCellListsAClusterThatArrivedAfterItsBackup`, `TestMovedClusterThatWasDeletedIsNotListed`.
- **Cost.** The field `unknown` of a confirmation.

## A restored cell judged its first actions by the configuration of its backup

- **Found by** an independent tester (a model).
- **Symptom.** An over-commit under a rule that the fleet had switched on was `safe`.
- **Cause.** The cell was confirmed before it applied the fleet's configuration.
- **Fix.** It applies the configuration first.
- **Test.** `TestCellHasTheFleetConfigurationOnceItIsConfirmed`.
- **Cost.** None.

## A restored directory accepted the clusters of a cell that was added later

- **Found by** an independent tester (a model).
- **Symptom.** After a restore from before `cells add`, the directory's cell acknowledged a cluster that had moved, and the added cell stopped checking. Adding that cell again dropped those actions.
- **Cause.** The directory rebuilds itself only from the cells in its backup. A caller with a later cell map withdrew its own confirmation.
- **Fix.** That caller sends its cell map. The directory adopts it, acknowledges nothing, and rebuilds itself again.
  Until the first call, 250 ms if that cell is up, the directory still accepts its clusters: nothing that it has names the cell.
- **Test.** `TestRestoredDirectoryLearnsOfACellThatWasAddedLater`.
- **Cost.** The field `layout` of an update.

## A directory restored at new addresses forked the cell map

- **Found by** an independent tester (a model).
- **Symptom.** After `cells add` while another cell was down, two cells kept different layouts under one revision, and one redirected to the old addresses.
- **Cause.** The edit took the next revision without all copies, and the merge compared only revisions. So a later copy replaced the new addresses, and an earlier one lost its edits.
- **Fix.** Until it is complete, the directory records whose servers it has set and the newest copy that it includes. It merges any later copy with those servers, under a revision above both.
- **Test.** `TestDirectoryRestoredAtNewAddressesMergesTheCellMapOfACellThatWasDown`.
- **Cost.** The fields `restored_servers` and `replaced_revision`.

## A restored directory said "No alerts" for a drained cell

**Found by** an independent tester (a model).

**How it showed.** The directory's cell was restored from before a drain. `alerts --fleet` exited with 0 without the drained cell's alerts.

**Cause.** It learned of the removal from the other cells, but the archive was in its own lost entries, and a missing archive read as an empty one.

**Fix.** An empty archive is recorded too, and a missing one is an error, which the fleet's feed shows as a notice. The notice expires like an
archive. The alerts themselves are lost with the restore. A fleet with no third cell still waits for the drained one.

**Tests.** `TestMissingArchiveIsAnErrorUntilItWouldHaveExpired`.

**Cost.** After such a restore, `alerts --fleet` exits with 3 for `alert_age`.

## A directory restored from before `cells add` served without the added cell

- **Found by** independent testers (models).
- **Symptom.** If the added cell was down or restored too, a cluster got two owners for good, acknowledged actions were dropped, or that cell kept an old configuration.
- **Cause.** The directory took its backup's list of cells for complete, and reused revisions and assignments. A restored added cell was refused before it could offer its cell map.
- **Fix.** The directory serves only once a cell that has kept its data has answered, or after `plimsoll cells confirm`. An added cell registers only when every other cell lists it,
  so any one of them suffices. A refused cell offers its cell map, and maps with a reused revision are merged.
- **Failed attempt.** [Waiting for the added cell's call](#a-restored-directory-accepted-the-clusters-of-a-cell-that-was-added-later) left the time before that call open.
- **Tests.** `TestRestoredDirectoryWaitsForAnAddedCellThatIsDown`, `TestRestoredDirectoryLearnsOfAnAddedCellThatIsRestoredToo`, `TestAddedCellWaitsUntilEveryCellListsIt`.
- **Cost.** One more command after a restore of all cells, or of a fleet of one. An added cell waits while another is down. The field `confirmed_cells`.
- **See also** [a directory's cell that starts empty](fleet.md#an-empty-directory-kept-a-second-owner).

## In a fleet of two, a directory restored from before a drain waited for good

- **Found by** an earlier review; it was a known issue.
- **Symptom.** The directory's cell acknowledged nothing, and waited for a cell that was switched off.
- **Cause.** No remaining cell had a record of the drain, and the operator could not state it.
- **Fix.** `plimsoll cells confirm CELL --drained OTHER` removes that cell, unless it still answers. The directory's cell takes its clusters, which are unchecked until their sources send again.
- **Test.** `TestDirectoryRestoredFromBeforeADrainTakesTheDrainedClusters`.
- **Cost.** The field `drained_cells`.

## A restore of etcd under a running API server read `current`

**Found by** an independent tester (a model).

**Symptom.** etcd went back from revision 354 to 202, and kube-apiserver kept running. An over-commit at 205 never alerted, and the cluster read `current` throughout.

**Cause.** The agent's revision probes are consistent lists, which the watch cache answers with its own revision once that is at least etcd's.
The cache kept 354 and skipped the new commits up to it.

**Fix.** The API server passes an exact list of one name to etcd. Each probe now makes such a list at the revision that the cache reported, which fails if etcd is behind.
Each load also compares the newest object of each built-in kind with etcd's. After a mismatch the agent sends nothing until the caches are rebuilt:
they report a lower revision, or none has the history before the stale one. The usual comparison with the cursor then starts a new epoch or records a lost window.

**Remaining.** The mismatch is remembered in memory. An agent that starts after etcd has passed the cache, and after each affected kind was written again, finds none.

**Test.** `TestCacheAheadOfEtcdIsRefusedUntilAPIServerRestarts` and `TestListFromAbandonedHistoryIsRefused` in `internal/source/kube/apiserver`.

**Cost.** Two reads of one etcd key a second, and one for each built-in kind every 15 s. Not measured.

## A follower of a restored cell that awaited the directory reported no lost quorum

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

## Restoring a namespace's owner alerts once more

**Found by** a model that listed the documented limits. Open.

**Symptom.** A namespace with live pods passes to another tenant, which is a `namespace-takeover`. The operator restores the owner, and that is one too.

**Cause.** The rule is defined as any change of the owner under a live pod or claim, and its runbook announces the second alert.

**Attempt.** Requiring a pod or claim of another tenant than the new owner removed it, and was not landed. It contradicts `TestEvidenceMatchesScenarios` and the independent model,
and turns stored alerts into `safe` when their log is replayed. Avoiding that needs a new feature version.
The second alert also reports a real transfer: objects that the ledger does not follow, such as Secrets that the other tenant wrote meanwhile, change hands again.

**Test.** The expected failure "restoring the owner of a namespace is safe" in `internal/source/kube/adapters/testdata/open-bugs.txt`.

## An identical retry of an action that a snapshot had replaced was a source fault

**Found by** an independent tester (a model).

**How it showed.** A requested snapshot had the version of a waiting action. A retry of that action gave `conflicting-duplicate`, and the cluster went from `current` back to `needs-snapshot`.

**Cause.** The history had one digest for the version. The same held for the snapshot's parts if the action was evaluated first.

**Fix.** The chain also keeps the digest of the one that it drops, until the history expires.

**Test.** `TestRetryAfterReplacementIsNoFault` in `internal/engine/chain`, and `test/model`, which had the same mistake.

**Cost.** The chain's state has the field `replaced_digests`. A cell that replays a log of an earlier commit with such a retry does not compute the stored fault.

## A second restore lists an alert twice in the fleet's feed (open)

- **Found by** an independent tester (a model), with random moves and restores.
- **Symptom.** A cell raises an alert, and the cluster moves. Both cells lose their data, and the new owner raises the alert again. The first cell is then restored from a backup that has it.
- **Cause.** No feed and no copy had the alert when it was raised again, so neither is marked as a repetition.
- **Why it is open.** Two designs were rejected, and none was built. If the restored cell hid its alert, a copy that names that cell could later mark the other as a repetition too,
  and the fleet's feed would have neither. Dropping repeats while the feeds are merged needs every earlier ID, which a cursor does not have.
- **Test.** `TestOpenBugSecondRestoreRepeatsAnAlert` is the expected failure.

For a follower of the feed no fix is possible. It has read the first alert, and when the action is sent again, no running cell has any trace of that one. The state equals that of an action which
was never evaluated, and which must alert. Only a later read from the start could omit one of the two. No code was attempted for that.

## With TLS and tokens, a trial restore on another host paged

**Found by** an independent tester (a model).

**How it showed.** The directory answered the trial with 401, because its certificate was for no listed host, and the trial paged the real receivers.

**Cause.** Only 409 counted as a refusal. Any other error meant an unavailable directory.

**Fix.** 401 and 403 are refusals too.

**Test.** `TestRestoredInstanceWithRefusedCredentialsIsATrial`.

**Cost.** A real restore with wrong credentials sent nothing, [until a later fix](#a-real-restore-with-refused-credentials-paged-nobody).

## A snapshot linked a running pod to the replacement of its claim

**Found by** a developer (a model), while fixing an independent tester's (a model's) find of the same link without a snapshot.

**Symptom.** A running pod's claim was deleted and created again. The next snapshot cleared the pod's finding, and the new claim's release was a false `release-in-use`.
A commit that changed the pod's own `bind` did the same, and so did the creation itself if only an init container had started.

**Cause.** The mapping resolved the claim by its name. Only the step that sends a change withheld the new UID, and a snapshot does not pass through it.

**Fix.** From its first started container, a pod publishes the ID of each claim. If the name comes to mean another claim, the first ID is a retained value.

**Remaining.** A replacement that is created before the agent's first start, in a lost window or while claims are unreadable is still linked. No object shows which claim the pod started with.

**Test.** `replaced-claim.txt` of `TestScripts` in `internal/source/kube/adapters`, whose three scripts fail without the fix. `TestOpenBugs` there has the remainder.

**Cost.** One index value for each claim of a started pod, and 45 bytes of the lease for each pod whose claim was replaced. Speed was not measured.

## A trial restore paged if its backup was from before the join, or the directory was down

- **Found by** an independent tester (a model).
- **Symptom.** The trial sent `cluster-unchecked` to the real receivers while the real cell was current.
- **Cause.** Only a stored confirmation of another instance marked a restore, and only the directory could call it a trial. A running cell that awaits `cells add` has no
  confirmation either and also gets 409, but must page.
- **Fix.** The node's own record of the restore counts too. Such a cell is a trial if the directory refuses it and has registered another instance. Any restored cell is a trial
  if a confirmed instance of its cell answers [its probe](#a-real-restore-with-refused-credentials-paged-nobody).
- **Tests.** `TestTrialRestoreOfABackupFromBeforeTheJoinIsSilent`, `TestTrialRestoreIsSilentWhileTheDirectoryIsDown`.
- **Cost.** Each node of a restored cell that has yet to join sends probes.
- **Still open.** A trial outside a fleet, or one that gets neither answer, [equals a real restore](#still-open).

**A bug of that fix,** found by an independent tester (a model): the followers of a cell that was once restored, and awaited `cells add`, reported no lost quorum, because only
the leader probed. Followers now do too (`TestFollowerOfARestoredJoiningCellIsATrialOnlyIfAnotherInstanceAnswers`).

## A trial restore paged the real receivers

**Found by** an independent tester (a model).

**How it showed.** A backup of a fleet's cell was restored on other addresses. It sent a critical `cluster-unchecked` page for a cluster that was
current, which the real cell could not resolve.

**Cause.** Only admission and the status depended on the directory's confirmation.

**Fix.** A restored instance delivers nothing, not even a watchdog, before it has asked the directory or while that refuses it. If the directory does
not answer, it delivers, because it may be the real cell with unchecked clusters.

**Tests.** `TestTrialRestoreSendsNothing` and `TestRestoredInstanceIsATrialUnlessTheDirectoryIsUnavailable`.

**Cost.** A real restore on other addresses is silent until `cells add`; its missing watchdog shows that. A cell outside a fleet cannot tell a trial.

## A trial restore replaced the real cell map

- **Found by** an independent tester (a model). [Letting a refused cell offer its cell map](#a-directory-restored-from-before-cells-add-served-without-the-added-cell) caused it.
- **Symptom.** After a restore of the fleet, a trial restore of a newer backup on other addresses made the directory's cell answer every action with 503, also after the trial.
- **Cause.** The directory adopted a later cell map from any sender.
- **Fix.** The sender must be the instance that answers at its cell's servers. A restored directory, or one that lacks the cell, takes those from the offered map.
- **Test.** `TestTrialRestoreOfALaterBackupLeavesTheCellMap`.
- **Cost.** One more call for each offer.

## A starting trial restore paged for its missing quorum

**Found by** an independent tester (a model).

**How it showed.** The three nodes of a trial restore of a fleet's cell started 10 s apart, and paged the real receiver.

**Cause.** Reports of a lost quorum were exempt from [the suppression](#a-trial-restore-paged-the-real-receivers) in a cell that may be a trial.

**Fix.** They are suppressed too, unless the cell was no trial when the node last had quorum. The file `PAGING` keeps that through a restart,
because the real cell's newest checkpoint can be from before the directory confirmed it.

**Test.** `TestOnlyTheRealCellReportsALostQuorum`.

**Cost.** A real restore in a fleet may not report a lost quorum until the directory has confirmed it; its missing watchdog shows that.

### Still open

A trial of a cell outside a fleet pages (`trial_restore_outside_fleet_pages.py` in `test/knownbugs`), and so does one that gets no decision from the directory and no answer from the real cell.
Such a cell has the same backup, flags and replies as a real restore on new machines, which must page, so no rule can tell them apart.
Only the operator could, with a new option of `restore`. That was not built.

## After an interrupted restore, the cell started empty

**Found by:** an independent tester (a model).

**How it showed:** `restore` was killed halfway on every node. The cell then formed without the backup's state, and answered that it had no
alerts.

**Cause:** the file `RESTORED` was ignored if there was no checkpoint.

**Fix:** the node refuses to start, and asks for the restore to be run again.

**Test:** `TestUnfinishedRestoreStartsNoEmptyCell`.

**Cost:** none known.

## A replaced single cell ignored the term of its replacement's fleet

- **Symptom.** The replacement joined a fleet before any source had carried its term to the old nodes. Those then acknowledged a source that had been at the replacement.
- **Cause.** Terms are comparable only for one key and one name. Joining gives the cell a name, and `cells add` also gives it the directory's key.
- **Rejected.** Letting any named term supersede the cell without a name. The old nodes cannot verify a token under another fleet's key.
- **Fix.** The entry that ends the grant without a name also stores a last token of that cell, under the old key. Every reply to a write carries it. A source then refuses the old nodes' acknowledgement, and its retry stops them.
- **Tests.** `TestSourceOfAFleetStopsTheSingleCellThatItHasReplaced`, `TestFormerTokenSupersedesTheSingleCell`.
- **Cost.** One header of about 80 bytes in such a cell. The old nodes can commit the first request of a source that has never called them, but the source does not count it as acknowledged.

## A standing breach is sent again after a restore (open)

A page leaves before it is archived. So one backup or archive fits two histories: in one the page is still open at the webhook, and in the other the lost cell resolved it, because an operator closed it
or the breach ended and recurred. The second needs a new `webhook-id`, and the first then gets the opening twice, with the same incident ID. A field such as `may_repeat` was considered, but would say no more
than the suffix `:restored-TIME` does. `TestOpenBugStandingBreachIsSentAgainAfterARestore` is the expected failure.

## Nodes restored different states under one `--until`

- **Cause.** A time does not name a state. The segments of one cut share a time, and a deposed leader can finish the upload of an earlier cut at any moment.
- **Fix.** The printed value also has the last index of each log. A later restore leaves out the segments that end after those, and fails unless it reaches exactly them. Distinct times for the segments of a cut would not have covered the deposed leader.
- **Test.** `TestLateSegmentDoesNotChangeTheStateOfAnEarlierScan`.
