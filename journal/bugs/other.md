# Other bugs

## An added cell without the fleet's secret takes clusters, and pages nobody (open)

- **Found by** an independent tester (a model).
- **Symptom.** An empty cell that lacks a receiver's signing secret joins a fleet with one configuration, and a cluster moves there. An over-commit gave no page in 15 s, and the cell's status had no warning.
- **Cause,** from the tester's reading of the code: `checkJoiningConfig` skips empty cells, and `applySharedConfig` checks no secret.
- **Fix.** None. No code was tried, for lack of time.
- **Test.** `move_to_added_cell_without_secret.py` is the expected failure.

## One cluster's alerts expired those of other clusters

**Found by** a review of the documented limits (a model), and reproduced by an independent tester (a model).

**How it showed.** One cluster raised more than `retention.alert_bytes` of alerts. Another's only alert, which was seconds old and undelivered,
read 410 and never reached its webhook.

**Cause.** The feed has no gaps, so its size limit removes the oldest alerts of every cluster.

**Fix.** With each full block of the feed, every cluster's alerts in it are also written to a key range of that cluster. These copies share a further half of
the limit, and the cluster with the most loses its oldest. Reads by ID, queries for one cluster and webhooks fall back to them.

**Failed attempt.** The first version wrote a copy for each result. Single alerts do not compress, so a returning node fetched too much, and
`TestNodeFetchesOnlyTheHistoryThatItHasMissed` failed. It also counted the copies against the feed, whose expiry then depended on when a node had begun to write them.

**Rejected.** Copying at eviction reads old blocks, which a node lacks after a catch-up. Keeping whole blocks of the feed keeps up to 63 alerts of
the storm for each other one.

**Test.** `TestStormEvictsNoAlertOfAnotherCluster`.

**Cost.** Every alert is compressed and written twice, and alerts take up to 1.5 times the limit before compression; the speed was not measured. The store has
a new table. A reader without the filter `cluster` still gets 410. Alerts of release 0.1.0 have no copies, and a drained cell's archive has only its feed.

What remained is taken up in [what-clear-leaves-out.md](../what-clear-leaves-out.md).

## Concurrent `tokens` commands undid each other

- **Found by** an independent tester (a model).
- **Symptom.** Of 20 tokens rotated five at a time, 4 revoked ones still worked and 8 new ones did not. Every command exited 0.
- **Cause.** Each command read, changed and replaced the file without a lock.
- **Fix.** An edit holds `flock` on the file's directory. A lock on the file would not survive its replacement.
- **Test.** `TestConcurrentTokenEditsAllApply`.
- **Cost.** None.

## config validate accepted characters that config apply refused or changed

**Found by** an independent tester (a model), as a lead. It repeated on a real node.

**How it showed.** A file with an escaped U+007F to U+009F, U+FFFE or U+FFFF was valid, and `config apply` failed. With U+0085 it succeeded, and stored a space.
The other control characters were stored as given.

**Cause.** A configuration is sent as JSON and read as YAML. JSON leaves those characters unescaped, and YAML refuses them or takes one for a line break.

**Fix.** Reading a configuration refuses them, escaped or not. It also refuses the label key `<<`, which another tester (a model) saw `config get` print as a merge key.

**Tests.** `internal/config/characters_test.go`.

**Cost.** None.

## `cells add --dedicated` was ignored for a listed cell

**Found by** an independent tester (a model), from the code.

**How it showed.** The command succeeded, and the cell went on taking unpinned clusters.

**Cause.** `setServers` read the flag only for a new cell.

**Fix.** The command is refused for a listed cell that takes unpinned clusters. It can still be repeated for a dedicated one.

**Test.** `TestListedCellThatTakesUnpinnedClustersCannotBeAddedAsDedicated`.

**Cost.** None.

## Deleting a stale history deleted the live cluster

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Under 0.1.0 an edit of the cell map gave a cluster to another cell. After the upgrade the former cell warned of its history. `clusters delete` there destroyed the owner's ledger and verdicts, and kept the stale ones.
- **Cause.** The cell redirected before it looked for a local history.
- **Fix.** Such a cell refuses the deletion and names the owner. The command checks too, because its first request teaches the client the owner, so the addressed cell never gets the `DELETE`.
- **Test.** `TestDeletionAtACellWithAStaleHistoryIsRefused`.
- **Cost.** Up to two status requests for each deletion.
- **Remaining.** The stale history cannot be deleted, and still blocks a move to its cell. No code was tried for that. A Go client that knows the owner goes straight to it.

## A restore did not recover the alerts of a cluster that had left and was deleted

- **Found by** an independent tester (a model).
- **Symptom.** A cell was backed up and raised an alert. The cluster moved, and was deleted. After a restore of the first cell, no feed had the alert, and the deleted epoch could not be sent again.
- **Cause.** The [copies of moved alerts](restores.md#a-restore-across-a-move-lost-alerts-or-listed-them-twice) were deleted with the verdicts, although a deletion keeps a cluster's alerts.
- **Fix.** A deletion keeps the copies. They expire `retention.alert_age` after it, or after the cluster's last move.
- **Tests.** `TestRestoredCellRecoversTheAlertsOfAClusterThatHasLeftAndWasDeleted`, `TestMovedAlertsOutliveADeletionByTheAlertAge`.
- **Cost.** The field `deleted_copies` of the store's state, and the disk space of the copies. A cell that starts empty can recover such an alert after its original would have expired.
  A node that replays an earlier build's deletion keeps copies that a peer lacks. No verdict depends on them, because a deleted epoch is not evaluated again.

## Entries out of time order expired digests early

**Found by** an independent tester (a model).

**How it showed.** With heartbeats through nodes at different distances, a conflicting duplicate could go unnoticed long before 70 minutes.

**Cause.** The age clock moved back with each older entry, and counted the same interval again.

**Fix.** An entry up to 10 s older than the last leaves that clock alone. Retention had the same mistake.

**Test.** `TestEntryTimesOutOfOrderDoNotExpireDigests`, `TestEntryTimesOutOfOrderDoNotExpireVerdicts`.

**Cost.** Not measured.

## An empty replacement of a cell confirmed itself

- **Found by** an independent tester (a model).
- **Symptom.** With `expected_clusters` configured, it acknowledged another cell's cluster, whose violation got no verdict.
- **Cause.** An expected cluster is in the status, so the cell passed for an upgraded one that has clusters.
- **Fix.** Only clusters that have reported count.
- **Test.** `TestExpectedClustersDoNotConfirmAnEmptyCell`.
- **Cost.** None.

## Alerts that expired undelivered were not counted

**Found by** an independent tester (a model), on release 0.1.0. Its script still failed on the rewritten core.

**How it showed.** A webhook was down for longer than `alert_age`. None of 100 alerts was delivered, and `plimsoll_delivery_dropped_total` stayed 0.

**Cause.** A read from the start of a feed whose alerts have all expired is empty, not an error. The sender took that for a store that lags, and
retried for ever.

**Fix.** It compares with the store's last `seq` instead, so an empty read means expiry.

**Tests.** `TestExpiryOfEveryAlertIsNoReadError`.

**Cost.** None.

## The first cell map took clusters away from their ledgers

- **Found by** an independent tester (a model).
- **Symptom.** When a running cell grew into a fleet, the new cell accepted half its clusters from an empty state.
- **Cause.** The new directory had no record of existing clusters, so they were routed by the hash.
- **Fix.** A cell without a copy of the directory reports its clusters. The directory assigns each to a cell that has it, before it confirms any new cell.
- **Test.** `TestFirstCellMapLeavesClustersWithTheirLedgers`.
- **Cost.** The field `clusters` of a report.

## After a move, the former cell said "No alerts"

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** With unchanged `--server`, `alerts --cluster` printed "No alerts" and exited with 0 while the new cell had a critical one. A
follower stayed connected and silent.

**Cause.** A former owner keeps its alerts, and so answered every query. A followed feed checked the owner only at its start.

**Fix.** A former owner answers only if an alert matches, and otherwise redirects like any other cell. It ends a cluster's followers within a second
of the move. After a list, the command asks for later alerts, and so meets the redirect.

**A regression.** Another tester (a model) found that the fleet's feed then kept an old cursor in the former cell, which expired. It now sends the header
`Plimsoll-Feed-Any-Owner`, and stays connected (`TestFleetFollowerKeepsItsPositionInTheFormerCell`).

**Tests.** `TestFormerCellSaysThatLaterAlertsAreElsewhere`.

**Cost.** One more request for `alerts --cluster`, which now exits with 2 at a former cell. A single API request that matches old alerts there still
gets only those.

## A restore stopped a filtered follower, and a drained cell accepted a lost cursor

**Found by:** an independent tester (a model).

**How it showed:** a filtered follower exited with 409 after a restore that had lost only another cluster's alerts; the feed's generation
had introduced that. After a restored cell was drained, a fleet cursor of its lost history skipped alerts without a notice.

**Cause:** a follower's cursor is the scanned position, which can lie in lost history although its last match does not. The archive was read
without the cursor's generation.

**Fix:** after a 409 for a position, the follower resumes at its last match. A read of an archive first compares the cursor's generation
with that of the archived alert. A cursor beyond the archive's end is not detected.

**Test:** `TestFollowerResumesAtItsLastMatchAfterALostPosition`, `TestArchiveRefusesACursorOfLostHistory`.

**Cost:** one more request for each removed cell in a fleet cursor.

## The cell ignored a source's identity

**Found by** an independent tester (a model).

**How it showed.** A second source with the same cluster name and another `identity` made the cluster `current`, and its snapshot replaced the ledger.

**Cause.** The documents described a check that only the agent's lease had.

**Fix.** A cluster keeps the first identity until it is deleted, and a node refuses a request with another. Two sources whose first requests arrive before either is published are not told apart until their next request.

**Test.** `TestSourceWithAnotherIdentityIsRefusedUntilTheDeletion`.

**Cost.** Each result carries the identity.

## A lease hides a cluster that only another cell expects (open)

- **Found by** an independent tester (a model). It remains of [an earlier fix](fleet.md#an-expected-cluster-was-placed-against-its-pin).
- **Symptom.** Cells have their own configurations, and the only one that expects a cluster is unreachable or may not take it. The source takes its lease and never reports. No status lists the cluster.
- **Cause.** The lease assigns the cluster to a cell that does not expect it, and the other cell awaits only names without an owner.
- **Failed attempt.** Every assignment got `lost`, so that its owner listed it until it reported. The test passed, but one empty audit request or one lease without a holder then made
  any name, a mistyped one too, an `unchecked` cluster, and the fleet's exit code 3. Marking only the names that another cell expects cannot cover a cell that does not answer,
  and would make every new cluster wait for a call to each cell.
- **Test.** `TestOpenBugLeaseHidesAClusterThatOnlyADedicatedCellExpects` is the expected failure.

## A cluster that a restore had lost could not be deleted

**Found by** an independent tester (a model).

**How it showed.** A cluster was created and deleted after a backup. The restored cell listed it as unchecked and paged, but `clusters delete` answered 404.

**Cause.** Only the directory knew the cluster, and the deletion read the node's own state.

**Fix.** `clusters describe` and `clusters delete` also accept a cluster that the status lists as lost.

**Test.** `TestClusterThatARestoreHasLostCanBeDeleted` in `test/cells`.

**A bug of that fix,** found by an independent tester (a model): the cell does not know a lost cluster's epochs, so it accepted them again, and repeated alerts that a former cell had raised.
The deletion is now refused for a cluster that has moved or was created again. Another such tester showed that this check missed a name in `expected_clusters`, which it now covers.

**Cost.** Such a cluster can only be retired until its source reports.

## A new cluster stays in a nearly full cell

- **Found by** an independent tester (a model). **Open;** no code was tried.
- **Symptom.** The only other cell has a narrower receiver. The home fills up and refuses the cluster's actions, which reads `unchecked`.
- **Cause.** The [preference for cells with the home's receivers](pages.md#a-new-cluster-was-placed-in-a-cell-without-a-receiver) ignores their load. It stays, because the former bug was silent.
- **Test.** The expected failure `new_cluster_is_placed_in_full_cell.py`.

## One cluster could use up the cluster limit or the disk

**Found by** a review of the documents (by a model).

**How it showed.** Heartbeats for 4,095 epochs of one name refused every new cluster. Actions behind one cluster's gap filled the disk to its reserve, and every cluster got 429.

**Cause.** Both limits applied only to the cell as a whole.

**Fix.** A name may have a sixteenth of `--max-clusters` epochs. Below twice the reserve, a cluster with a long queue behind a gap gets 429 for all that does not fill it.

**Test.** `TestEpochsOfOneNameDoNotUseUpTheClusterLimit`, `TestLongGapIsRefusedBeforeItUsesTheDiskReserve`.

**Cost.** A cluster with 256 epochs must be deleted before it starts another.

## `check` and `send` refuse a file that `pzstd` made

**Found by** an independent tester (a model).

**How it shows.** `check` exits with 2 and "invalid JSON". `send` has the same reader.

**Cause.** The file starts with a skippable frame, and `ReadDecompressed` knows only the magic number of a data frame.

**Fix.** The magic numbers of skippable frames select zstd too.

**Test.** `TestSkippableZstdFrameIsIgnored`.

## A later configuration dropped queued alert webhooks

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A webhook in mode `alerts` was down while violations were raised. Their rule was set to `record` for a few seconds. They were never
sent, and nothing counted them.

**Cause.** Whether an alert is sent was decided at each attempt, by the configuration of that moment. Maintenance windows and filters had the same
fault. The queue of a removed receiver was not counted either.

**Fix.** At a change of the configuration, a cursor with pending alerts keeps the settings under which they were raised. The pending notifications of
a removed receiver count as dropped.

**Tests.** `TestQueuedAlertIsJudgedByTheConfigurationOfItsTime` and `TestNotificationsOfRemovedReceiverAreCounted`.

**Cost.** The replicated state has one copy of the rule settings and maintenance windows for each distinct configuration with a pending alert.

## An Alertmanager that was listed again with other labels paged an open incident twice

**Found by** an independent tester (a model).

**How it showed.** An instance was removed from `urls`, and listed again while the receiver's `labels` changed. One incident paged twice.

**Cause.** Only equal labels undid a removal, so the instance got the open incidents under the new labels.

**Fix.** The same URL in the same receiver undoes it too, and the incidents that the instance may have keep their labels.

**Test.** `TestRelistedInstanceKeepsTheLabelsOfItsIncidents`.

**Cost.** None.

## A rename, a new unit or a resize made held capacity look free

**Found by** an independent tester (a model).

**Symptom.** After `memory` of a fully shared device was republished as `vram`, a second full share was `safe`. A change from `count` to `milli`
passed a pinned limit, and the reverse raised a false over-commit. Growing a share replaced its device's frozen charge by the published cost, and was a false `release-in-use`.
Upgrading the agent divided frozen charges by 1,000 on a counter such as `80G`, and a rollback multiplied them.

**Cause.** Shares were charged under the names and units in which they were stated. A resized entry was removed and then added.

**Fix.** The counter owner converts shares and frozen charges to a new unit, and also charges shares to a renamed capacity in proportion to its limit.
Copying the raw amount was rejected: a rename from megabytes to gigabytes would then be a false critical alert.
A first version moved the shares and paired any two names. An independent tester (a model) showed that this freed a name that returned, and charged unrelated ones.
That tester also found that a pool counter renamed together with its unit was mispriced by 1,000. It is now charged as published under the new name.
A resized entry keeps its slot, hold and UUID. A rename is inferred, so one that lists both names for a while is not recognized.

**Test.** `TestSharesFollowRenamedCapacityAndChangedUnit`, `TestFrozenChargesFollowChangedUnit`, `TestResizedShareKeepsFrozenCharge`.
The model covers renames and resizes, but has no units.

**Cost.** A new checkpoint record for each converted share. Speed: not measured.

## Holders that draw from each other were not charged

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** At least 7 of 4 reads `clear`.

**Cause.** Each counts only beyond what the other has left, and nothing detects the cycle.

**Fix.** A cycle also counts the smallest amount of its holders, on each counter and resource. That does not depend on the order in which they were stated or restored.

**Test.** `TestCycleOfDrawersStaysCharged` in `internal/engine/ledger`, and `test/model`, which had the same mistake.

**Cost.** A change of a holder that both draws and is drawn from follows its chain of sources. Not measured.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

## A node that restarted without quorum listed a deleted cluster

**Found by** an independent tester (a model).

**How it showed.** The cluster was deleted after the node's checkpoint. The status listed it as "unchecked up to 200" until quorum returned.

**Cause.** The [versions found in the log](nodes.md#while-a-node-loaded-its-checkpoint-its-status-omitted-the-later-entries) counted until the node had caught up, whatever followed them. In an idle
cell the disk also lacks the commit index of the deletion's result, so the verdict store keeps the cluster.

**Fix.** Such a version counts only until the pipeline has read its entry. A node that has not caught up omits the epochs that its own steps have deleted.
Another tester (a model) showed that this still listed the cluster during the replay, so the first read of the log now follows the committed deletions too.

**Test.** `TestRestartWithoutQuorumOmitsADeletedCluster`, `TestRestartWithoutQuorumListsTheEpochAfterADeletion`, `TestNoStatusAfterARestartListsADeletedCluster`.

**Cost.** The field `is_fenced` in the header of a cluster's file. A node whose disk lacks the commit of the deletion still lists the cluster as unchecked: that is its newest
committed state.

## After `recover`, new violations got no verdict

**Found by:** an independent tester (a model).

**How it showed:** the survivor of a forced recovery had control entries whose action log entries it lacked. New violations were
acknowledged, got no alert and read `clear`.

**Cause:** each log ends at a point of its own. New entries took the lost indexes, and their steps were dropped as published already.

**Fix:** the ID of a data loss travels with the incarnations, so each node knows it before any later entry. Until the control log records
that ID, leaders hold back input, and nodes dispute every published position that the remaining input does not reach. Detection by log index
alone was rejected: a new leader's empty entry reuses the first lost index. A lowered vote floor, which was only a log line, now counts as
such a loss and is in the status of every node.

**Test:** `TestForcedRecoveryWithResultsBeyondTheActionLogs`, `TestEveryNodeLearnsOfALoweredFloor`.

**Cost:** a new control entry and a new key in the message header. After a loss or a restore the cell is ready some ticks later; not
measured. A floor of uncommitted entries gives the warning too, because the two cases look the same.

## A slow reader of the fleet's alerts was told that its cursor was lost

- **Found by** an independent tester (a model).
- **Symptom.** After a restore that lost nothing, the list ended with a false 409.
- **Cause.** A resumed scan advanced its `seq`, but kept the generation of the first cursor.
- **Fix.** It advances both.
- **Test.** `TestReadAlertsResumesAbortedReplyWhileItMakesProgress`.
- **Cost.** None.

## Retention deleted far more than its limit required

**Found by** an independent tester (a model), on release 0.1.0. The rewritten core had the same faults.

**How it showed.** Lowering the size limits to 90% of the retained size deleted every alert and verdict. Moving a cluster that filled its cell's limit deleted
every verdict in the target. A move there and back deleted most verdicts of a cell at 80% of its limit. After a move, `explain` called a retained alert expired.

**Cause.** Data expires in whole segments. They were sized by the limit at the time, 128 MiB by default. An import was one segment, and the copy that it
replaced stayed counted. The `seq` in an imported violation was compared with the target's own feed.

**Fix.** Segments are 1/64 of the retained size, and are joined as that grows. A size limit removes no segment that would leave less than 80% of it.
Each segment records what each epoch added. So a deletion subtracts exactly that, and a move merges the cluster's segments into the target's by age. Release 0.1.0
recorded no such sizes, so a move estimates those from the stored bytes. An imported violation without a local alert reads 404, after which the client asks the fleet.

**Rejected.** Cutting a segment by interpolating its versions: versions can jump, so that could still delete all of it.

**Tests.** `internal/alerting/verdict/timeline_test.go`. Each fails without the fix.

**Cost.** A checkpoint has up to twice as many segments, with one more entry for each active epoch. A transfer has one more record. A size limit can be exceeded
by one segment. Speed was not measured.

## A cursor from before a restore skipped alerts without an error

**Found by:** a review of the documents (by a model); an independent tester (a model) reproduced it.

**How it showed:** after a restore or `recover`, the feed used `seq` again. A reader whose cursor the new feed had already passed got 200,
and missed alerts. A backup under load also carries input that is not published yet, whose alerts returned with another `seq` and
`raised_at`, and nothing marked them as raised anew.

**Cause:** a cursor named no history.

**Fix:** the record of a data loss starts a generation of the feed, and no result is proposed before it. Alerts carry `generation`. The Go
client's followers and the fleet's cursor send it back, and a cursor of lost history gets 409. A jump in `seq` was rejected, because `seq`
is promised to have no gaps. So a program that stores only `seq` is not protected until it stores `generation` too. A loss that is no
restore also pages, as `data-loss`.

**Test:** `TestCursorOfLostHistoryIsRefused`, `TestCarriedInputAlertsInANewGeneration`, `TestRecoveryPagesAndRestoreDoesNot`.

**Cost:** a new field in alerts after a loss, a new header, and a suffix in fleet cursors.

## A cluster that `recover` had revived repeated its alerts

- **Found by** an independent tester (a model).
- **Symptom.** The control log had a cluster's deletion, and its action log had lost it. The source sent the lost actions again, and their alerts were in the feed twice.
- **Cause.** Admission took the deleted epoch from the action log alone. The verdicts that would have marked the repeats were deleted.
- **Fix.** Admission also refuses the epochs whose deletion the control log has. The leases already stored those, and send an agent to the next epoch. Only an arriving cluster lowers that number.
- **Rejected.** Deleting the cluster again during the reconciliation. That would also delete the published verdicts of a later epoch, whose alerts would then repeat.
- **Test.** `TestRevivedClusterRefusesItsDeletedEpoch`.
- **Cost.** None. The revived cluster stays `unchecked` until it is deleted again or a later epoch retires it.

## A token that root revoked still worked

- **Found by** an independent tester (a model).
- **Symptom.** In the documented systemd layout, `tokens revoke` exited 0, the token kept working, and the node's next start failed.
- **Cause.** The replacement file kept the mode but got root's group, so the node could not read it and kept its previous tokens.
  `plimsoll certs` had the same fault, and both replaced a symbolic link instead of its target.
- **Fix.** `replaceFile` follows links and keeps the owner and group. If it cannot, the command fails and the file stays.
- **Tests.** `TestReplacedFilesKeepOwnerAndGroup`, `TestRevocationFollowsSymbolicLink`.
- **Cost.** A user other than root can no longer replace a file that another user owns.

## A rolling restart stopped the last node without a handover

**Found by:** an independent tester (a model).

**How it showed:** with `--election-timeout 3s`, nothing was acknowledged for 3.5 s after a SIGTERM.

**Cause:** a successor had to be ready for three election timeouts, and the transfer waited for a tick, but a stopping node waits for 500
ms.

**Fix:** a node that drains starts its transfers at once, to any peer that is ready and has caught up.

**Test:** `TestDrainHandsOverToPeersThatHaveJustRestarted`.

**Cost:** none known.

**A later report,** of one missed handover in 11 runs, did not repeat in 60 stops of real nodes on a busy machine, or in 660 simulated ones, all with `--election-timeout 3s`. Its cause is unknown.

## Clients kept the credentials of their start

- **Found by** independent testers (models).
- **Symptom.** After the documented replacement of the authority, an agent retried certificate errors without end, and a followed fleet feed
  silently omitted a cell. After a token's rotation the agent exited and lost its buffer.
- **Cause.** A client copied the authorities and the token once.
- **Fix.** `Options.GetAuthorities` is read for each connection, and `Options.RefreshToken` after a 401. Reading the token file for every request was rejected:
  a new token can reach the client's file before the nodes know it. A token file with a byte order mark is now read too.
- **Tests.** `TestRefusedTokenIsReplaced`, `TestNewConnectionTrustsTheCurrentAuthorities`, `TestClientOfAFollowedFeedTrustsAReplacedAuthority`, `TestSecretFileMayHaveByteOrderMark`.
- **Cost.** One read of the CA file for each new TLS connection.

## `scan --config` skipped the settings that name a cluster

**Found by** an independent tester (a model), by reading the code.

**Symptom.** Own counters, pinned limits, ratios, exceptions and rule modes with a `cluster` had no effect on a scan, and nothing said so. It could miss a finding or report a false one.

**Cause.** A scan always named its cluster `kubernetes`.

**Fix.** `scan --cluster` gives the name. Without it, a scan refuses a configuration with a setting that the default name would skip.

**Test.** `TestScanAppliesSettingsThatNameItsCluster` in `test/kubernetes`. It was not run without the fix.

**Cost.** A script that scans with such a configuration exits with 2 until it sets `--cluster`.

## `send -` held complete lines back

- **Found by** an independent tester (a model).
- **Symptom.** From a writer that flushes 4,096-byte blocks, 776 lines got no verdict in 20 s.
- **Cause.** The reader passed lines on only if a read ended exactly at a line's end, or after 256 KiB.
- **Fix.** It passes them on after every read that completes a line.
- **Test.** `TestCompleteLineOfAPipeIsPassedOnBeforeTheNextEnds`.
- **Cost.** Compressed input is parsed in smaller runs. Not measured.

## A node with a new disk said `serving` before it had the logs

**Found by:** an independent tester (a model).

**How it showed:** replacing the disks one at a time, and waiting for `serving`, could destroy the only copy of a log.

**Cause:** the catch-up check skips a group that gives no proof, and the status replaced the phase that knew of the vote floor with
`serving`.

**Fix:** a node has not caught up while it has a vote floor, or while the write that ends one is unsynced. That decides the phase, `/readyz`
and admission.

**Test:** `TestReplacedNodeIsNotServingBelowItsVoteFloor`.

**Cost:** such a node answers 503 until all its logs have reached their floors. Not measured.

## Switching one rule off cleared a condition that another had reported

**Found by** a developer (a model), while fixing [a related bug](#a-warning-hid-or-cleared-the-critical-condition-that-shares-its-key).

**How it showed.** `capacity-shrunk` and `admission-overcommit` had both reported one over-commit. Switching the first off resolved the other's incident, although the node
was still over its limit. Switching `node-overcommit` off did the same to an incident of `capacity-shrunk`.

**Cause.** A condition had one cause, although up to three rules share its key.

**Fix.** A condition has the set of the rules that have reported it, and clears only when all of them are off. A second set has the rules whose violation is suppressed, so
switching either warning on again activates it.

**Test.** `TestSharedConditionLastsUntilEveryRuleThatReportedItIsOff`.

**Cost.** A checkpoint can have several `condition` records for one condition, which an earlier commit refuses. An earlier commit's checkpoint names only one rule, so a
condition in it learns of the others at their next violation. Verdicts do not change. A cell that replays such a switch from an earlier commit's log computes other cleared
keys, and disputes that result.

## Many small snapshots took quadratic time

**Found by** an independent tester (a model).

**How it showed.** `check` took 25 s for 40,000 snapshots of one pod.

**Cause.** Each snapshot is a step, and each step measured all that still waited.

**Fix.** While more than 16 drain, the state keeps the measurement of the first step.

**Test.** `TestManyWaitingSnapshotsDrainInLinearMemory`.

**Cost.** Their memory stays reserved until the last 16.

## A deletion with a stale generation reported success

**Found by:** an independent tester (a model).

**How it showed:** a cluster moved between the read of its generation and the deletion. The request got 200 and deleted nothing.

**Cause:** the next generation was taken for a finished deletion, but a move leaves that generation too.

**Fix:** a cluster stores the generation of its last deletion, and any other gets 409. A first attempt refused every live cluster at that
generation, which broke a repetition after the agent had created the cluster again.

**Test:** `TestDeletionWithTheGenerationBeforeAMoveIsRefused`.

**Cost:** one more field in a cluster's file.

## A predecessor's pods hid an over-commit by new pods (open for snapshots)

**Found by** an independent tester (a model), on a cell of three.

**Symptom.** A node with 7 of 8 GPUs in use returned with a new `uid` and 4 GPUs, which is rightly silent. One snapshot or transaction then replaced the stale pod by new ones that took 6. That was `safe` and never paged. So it was for a named device.

**Cause.** An action was blamed only if it raised `used`, and the former `used` included the stale pods.

**Fix.** On a node or device with a `uid`, a transaction is also blamed if what it adds exceeds the limit by itself, both before and after.

**Test.** `TestStaleExcessHidesNoOvercommitOfNewHolders` in `internal/engine/ledger` fails without the fix. `test/model` has the same decision.

**Cost.** No format changes. A cell that replays such a transaction from the log of an earlier commit keeps the stored verdict and disputes it. Speed was not measured.

**Regression,** found by another independent tester (a model). A stale charge that moved to a child counter, or whose reservation was stated later, counted as added: a false `counter-overcommit`.
A device now counts only the undrawn amounts of new holders without `draws_from`. `TestStaleExcessBlamesNoMoveOrReservation` fails without that.

**Failed attempt.** The fix first applied to snapshots too. The same tester showed through the agent that a limit can return and fall again within a lost window, so a pod that had fitted was a critical `node-overcommit`.
That part was undone, which `TestLimitMayReturnAndFallWithinLostWindow` checks. Limiting it to an excess that has never alerted needs a stored mark on the counter, and was not tried.

**Remaining.** Such a snapshot is `safe`, also if it has the new `uid` beside a stale pod. `TestOpenBugs` has both expected failures.
New pods that exceed the limit only over several transactions, none of which raises `used`, are missed too: the ledger does not store which pods are stale.

## Five seconds of ESTALE on every node stopped the cell until a restart

**Found by** an independent tester (a model).

**How it showed.** All nodes stayed `rebuilding`, as they once did [after EIO](#five-seconds-of-eio-on-every-node-stopped-the-cell-until-a-restart).

**Cause.** Every unlisted system error counts as damage, but only a file that gave EIO was read again.

**Fix.** A file is read again after any system error but ENOENT.

**Test.** `TestCellResumesAfterATransientReadErrorOnEveryNode`.

**Cost.** A cell of one in which such an error lasts stays `rebuilding`, where it exited.

## A stalled upload of a configuration got 400

- **Found by** an independent tester (a model).
- **Symptom.** Clients do not retry a 400.
- **Cause.** The handler reported every read error as an invalid configuration.
- **Fix.** A timeout is 408, as for other bodies.
- **Test.** `TestStalledConfigurationUploadGets408`.
- **Cost.** None.

## A short stall of the witness prevented the shutdown record

- **Found by** the developer who repeated the end-to-end tests while random nodes got SIGSTOP for up to 0.3 s.
- **Symptom.** One node of three was dead, and a second got SIGTERM and rebooted. The cell then waited for the dead node, although it promises to continue. `TestRebootWhileAPeerIsDown` hung in 5 of 12 such runs, and in none without stalls. Nothing was lost.
- **Cause.** A stopping node waits until the dead voter has been silent for a second. It gave up, without a record, at the first tick of that second in which its majority was not connected. A few missed heartbeats were enough.
- **Fix.** It keeps waiting while it has heard a majority within the last second. The conditions of the record and the limit of the whole shutdown are unchanged.
- **Test.** `TestShutdownRecordOutlastsAStallOfItsWitness` fails without the fix. The unchanged end-to-end test then passed in 100 of 100 runs with the same stalls.
- **Cost.** A node that stops just after it has lost its majority, such as the last one of a cell, takes up to a second longer.

## Large versions in several epochs made checkpoints unloadable

**Found by** an independent tester (a model).

**Symptom.** With nanosecond times as versions, the sixth epoch panicked the ledger or stored a holder that no node could load again.

**Cause.** A stamp is a version plus the last versions of all earlier epochs. It wrapped to a negative number, which the trackers refused to read.

**Fix.** Stamps count modulo 2^64. The trackers read any value, and whatever decides a verdict compares stamps by their distance from the newest action.
Equal charges in evidence are still ordered by the plain number, which keeps the cached rankings valid.

**Test.** `TestVersionsOfAllEpochsMayExceedInt64`.

**Cost.** Not measured.

## Volumes and their quotas depended on spelling

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Two tenants shared a local path or an iSCSI LUN, and it was `safe`. | The storage's name had the zone beside the node, or the portal's default port. | A term that names nodes contributes only those, and the default port is removed. |
| A quota for a VolumeAttributesClass was exceeded, and it was `safe`. | A claim counted for one class. Kubernetes charges those of its spec, its status and its pending change. | It counts for each. |

The same tester found three further omissions. Each is now a coverage gap, and remains unchecked: the queue of a pod whose PodGroup is gone,
KAI's shares in MiB on a node without the memory label, and requests that own rules and fleet limits do not see because they are not charged to a node.

**Test.** `TestScripts/storage` in `internal/source/kube/adapters`, and the last scripts of `cards` and `queues`.

**Cost.** Not measured.

## A stored control character blocked `config apply`

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Release 0.1.0 had stored a `reason` with U+0092. After the upgrade, `config get` and `config apply` of any file failed with "control characters are not allowed".
- **Cause.** Both print the stored configuration by parsing its JSON as YAML. JSON leaves that character unescaped.
- **Fix.** `config.FormatYAML` escapes such characters first. A new configuration with one is still refused.
- **Test.** `TestStoredControlCharactersArePrintedAsEscapes`.
- **Cost.** None.

## A second switch from `record` to `page` missed a critical finding

**Found by** an independent tester (a model).

**How it showed.** A summary paged for two findings. One was repaired, another began under `record`, and the next switch paged nothing.

**Cause.** The summary still counted as two paged findings.

**Fix.** Each finding of its rule that ends lowers that count. A finding that begins and another that ends within one step of evaluation still cancel out.

**Test.** `TestNewFindingPagesAfterOneOfASummaryHasCleared`.

**Cost.** If the finding that ended was not one of the summary, the next switch pages one more summary.

## A node with TLS forwarded tokens in plain text

- **Found by** an independent tester (a model).
- **Symptom.** With an `http://` server in the cell map, a fleet query passed the caller's admin token to it unencrypted.
- **Cause.** Only the client's redirects checked the scheme.
- **Fix.** A node with TLS calls no `http://` server. A cell with no other reads as unreachable, and the error names its URLs.
  Refusing any list with such a server cut a fleet that turned TLS on off from its directory, as an independent tester (a model) showed.
- **Test.** `TestNodeWithTLSCallsNoCellInPlainText`.
- **Cost.** A fleet cannot mix cells with and without TLS.

## Five seconds of EIO on every node stopped the cell until a restart

**Found by** an independent tester (a model).

**How it showed.** Each node marked its intact checkpoints as damaged, and waited for one from its peers. A cell of one exited and advised a restore.

**Cause.** EIO counts as damage, and nothing read such a checkpoint again.

**Fix.** A node that has no checkpoint left reads the files that gave EIO again each second, while it also asks its peers. If one is intact, its checkpoint is used again.

**Test.** `TestCellResumesAfterATransientReadErrorOnEveryNode`.

**Cost.** A cell of one with a lasting EIO in all its checkpoints stays in the phase `rebuilding`, where it exited.

## Pods on unpublished nodes took memory that no limit counted

**Found by** an independent tester (a model), on a cell of one. [An earlier fix](ledger.md#a-bind-that-precedes-its-node-is-not-checked-partly-open) caused it.

**How it showed.** A source binds pods on nodes that it never publishes. The node reaches twice its `--memory-limit` before it refuses any.

**Cause.** Each such pod had a copy of its resource names on the Go heap, outside the ledger's size. A checkpoint also copied each identifier.

**Fix.** The lists are interned and count for the ledger's size. A checkpoint reads the identifiers in place.

**Test.** `TestUncheckedRequestsCountForLedgerSize` in `internal/engine/ledger`.

**Cost.** Until its node is published, a pod counts 96 bytes more, plus its resource names.

## `?dry_run=true` was ignored, and the write applied

- **Found by** independent testers (models).
- **Cause.** Only handlers that read a parameter refused unknown ones.
- **Fix.** Every other endpoint below `/v1` refuses any parameter.
- **Test.** `TestEveryEndpointRefusesAnUnknownParameter` tries the whole route table.
- **Cost.** A client that passed a parameter without effect now gets 400.

## A namespace that was never reported to its owner counted as reported

**Found by** an independent tester (a model), and a review of the documents (by a model).

**Symptom.** A namespace had an unprotected pod while the rule was off, and never alerted after it was switched on.
An unprotected, exposed namespace that passed to a new tenant never alerted for that tenant.

**Cause.** The mark that limits `network-unprotected` to one alert was set without an alert, and outlived the owner. A policy's tenants were compared with those that it admitted under the former owner.

**Fix.** After an excused occurrence, the next added pod alerts. A change of owner resets the mark, and makes every admitted tenant new.

**Test.** `TestUnprotectedNamespaceAlertsOnceRuleIsOn`, `TestTransferredNamespaceAlertsForNewOwner`.

**Cost.** One flag in a checkpoint record. A mark from release 0.1.0 counts as alerted. Speed: not measured.

## New clusters were assigned to a cell that had yet to join

- **Found by** an independent tester (a model). [The wait for every other cell](restores.md#a-directory-restored-from-before-cells-add-served-without-the-added-cell) made it last.
- **Symptom.** A running cell was added while another was down. New clusters were redirected in a loop until that one returned.
- **Cause.** The added cell reported its load before it had registered, so the home selected it. Its file sent the cluster back.
- **Fix.** Only a registered cell reports a load, which an assignment and a move need.
- **Test.** `TestUnregisteredCellGetsNoNewCluster`.
- **Cost.** None.

## A running node loaded a certificate that its peers refuse

- **Found by** an independent tester (a model).
- **Symptom.** One node's certificate was copied over the others'. Nothing was logged, and after its next restart that node could not rejoin.
- **Cause.** A reload checked only that the key fits the certificate. The name was checked once, at the start.
- **Fix.** A node with peers makes a peer's checks at each reload: name, issuer, both usages and validity. It keeps the previous content and logs the cause.
- **Test.** `TestReloadRefusesCertificateThatPeersWouldRefuse`.
- **Cost.** A CA file that drops the issuer of the node's own certificate takes effect only together with a new certificate.

## `config validate` accepted a retention of 8 bytes

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** `alert_bytes: 8` was valid, and deleted every alert. In the rewritten core `config apply` refused it, but `config validate` still
passed it.

**Cause.** Only the server checked the limits, against its data.

**Fix.** `config validate` makes the same check for an empty store, and takes `--allow-deletion` too.

**Tests.** `TestValidateRefusesRetentionThatKeepsNextToNothing`.

**Cost.** A file with a limit below 1 MiB or one hour needs the flag.

## A warning hid or cleared the critical condition that shares its key

**Found by** an independent tester (a model).

**How it showed.** A node was shrunk below its use, and a bind then over-committed it further. Switching `capacity-shrunk` off resolved the critical incident
as `cleared`. If the bind was under an exception or a coverage gap, nothing paged when that ended.

**Cause.** The rules that share a condition shared one status and one cause, which were those of the first report.

**Fix.** A violation of the condition's own rule becomes its cause. If that violation is suppressed and another rule has reported the condition, in either
order, the condition is marked pending, and is activated once the suppression ends.

**Tests.** `internal/engine/ledger/shared_conditions_test.go`. The tester's scripts pass.

A condition that a warning began and that was then activated kept the warning as its cause, so switching that off cleared the critical incident. An activation now makes
the own rule the cause (`TestActivatedConditionOutlastsTheWarningThatBeganIt`).

**Cost.** The stored status of a condition had a further flag, which [a set of causes](#switching-one-rule-off-cleared-a-condition-that-another-had-reported) has replaced.

## One cell's watchdog hid the loss of another

**Found by** a review of the documents (by a model).

**How it showed.** Two cells had one configuration. After one was killed, Alertmanager showed the same single watchdog as before.

**Cause.** Only configured labels told the watchdogs apart, and a fleet with one configuration cannot vary those. Nodes with equal names shared
`PlimsollNoQuorum` too.

**Fix.** Both have the label `plimsoll_cell` with the cell's name. The watchdog of a cell without a name has its ID. The webhook messages of a node have the field `cell`.

**Tests.** `TestCellsWithEqualLabelsHaveDistinctAlerts`.

**Cost.** The label sets change once, at the upgrade.
