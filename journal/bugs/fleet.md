# Bugs of several cells

## An abandoned `config apply --fleet` applied after a later one

- **Found by** an independent tester (a model).
- **Symptom.** A request that waited in a paused node switched a rule off, after the operator had applied the unchanged file.
- **Cause.** An equal document passed for a repetition, and took no revision.
- **Fix.** It takes a revision of the fleet, and each cell takes exactly one of its own for that.
  A first version marked the revision as applied afterwards. The leader could then apply it a second time, which would refuse the operator's next request.
- **Test.** `TestUnchangedFleetConfigurationRefusesEarlierRequestsInEveryCell`.
- **Cost.** The field `config_change`, and one more entry for each change.

## An added member cut its cell off from the directory

**Found by** an independent tester (a model).

**How it showed.** In a fleet with TLS, a node on a new host got 401 from the directory. While it led, its cell ignored `config apply --fleet`, and no
status said so.

**Cause.** Only listed hosts are admitted, only the leader synchronized, and a failure was only logged.

**Fix.** Followers synchronize every 2 s too, so one listed node suffices. A node that the directory refuses warns in its status and names `cells
add`. Who is admitted has not changed.

**Tests.** `TestFollowerSynchronizesAndWarnsIfTheDirectoryRefusesIt`.

**Cost.** One request to the directory every 2 s for each follower.

## The archive of a drained cell accepted a cursor beyond its end

**Found by** an independent tester (a model).

**How it showed.** A cell formed anew, raised three alerts and was drained. A reader with cursor 5 of the replaced cell got none of them, and no notice.

**Cause.** The cursor's generation was compared with the archived alert of its `seq`, and there was none.

**Fix.** The archive refuses a cursor beyond its last alert.

**Test.** `TestArchiveRefusesCursorBeyondItsEnd`.

**Cost.** None.

## After a drain, a fleet cursor skipped expired alerts silently

**Found by** an independent tester (a model).

**How it showed.** A reader's cursor was behind a cell's retention. Before the cell was drained it got a notice; afterwards it continued 899 alerts
later without one.

**Cause.** A scan of the archive noticed only alerts that were missing at its end.

**Fix.** Any gap in `seq` after the cursor is an expiry error that names the range. A scan from the start still begins at the oldest alert.

**Tests.** `TestArchiveRefusesCursorThatRetentionHadOvertaken`.

**Cost.** None.

## `cells add` replaced a running cell's configuration unchecked

- **Found by** an independent tester (a model).
- **Symptom.** The fleet's lower retention deleted most of its alerts, and an over-commit of a formerly pinned limit was `safe`.
- **Cause.** The cell applied the fleet's configuration at its confirmation, without the checks of `config apply`.
- **Fix.** `cells add` refuses a cell with clusters until it has that configuration, apart from `fleet_limits`.
- **Test.** `TestCellWithClustersIsAddedOnlyWithTheFleetConfiguration`.
- **Cost.** One more step for the operator, and `config_digest` in a report.

## After `cells add`, another cell accepted the added cell's cluster

- **Found by** a developer (a model), as a lead.
- **Symptom.** For 250 ms after the command, the default cell acknowledged an action of a running cell that had just been added. So did a cell that had been down
  during the command, until it reached the directory. Both cells then owned the cluster for good, and the added cell never joined.
- **Cause.** The command returned before the other cells had the added cell's clusters. The two assignments had one generation, so neither replaced the other.
- **Fix.** The command records those clusters, has every cell synchronize, and fails until all have them. If a cell assigns such a name before that, it keeps what it has
  acknowledged, and the addition is refused as for any name that the fleet has.
- **Tests.** `TestEveryCellKnowsTheClustersOfACellOnceItIsAdded`, `TestCellThatMissedAnAdditionKeepsAClusterThatItHasAcknowledged`.
- **Cost.** `cells add` of a cell with clusters fails while another cell is down. The cell stays listed, and joins when that one returns.

**A bug of that fix (open),** found by an independent tester (a model): the refused cell goes on acknowledging its own copy, and deleting the other cell's copy does not lift the refusal. Only deleting its own
does. Letting the directory reassign a deleted name was rejected and not built: the owner can acknowledge a new epoch meanwhile, which would be dropped. `stray_action_blocks_cells_add.py` is the expected failure.

A handover by the owner itself would avoid that race, but not a second defect: the alert of the stray action stays in the owner's feed, and the added cell would raise it again
when the source resends it. The handover would have to copy alerts into a cell that has not joined, beside its own verdicts, which no transfer does. No code was attempted, because a refusal is safer.

## `cells list` shows a former owner (open)

- **Found by** an independent tester (a model).
- **Symptom.** The first node of `--server` was cut off from its peers during a move. The command showed its cell map, with exit code 0.
- **Cause.** `GET /v1/cells` needed no quorum.
- **Failed attempt.** A node that was not ready refused the map if it reached a ready node of its cell. Another independent tester (a model) showed that a fully partitioned host still answered,
  and that without quorum the check took the whole second that clients allow for a new route. It was reverted. Refusing without that check would leave clients and operators without a map in an outage.
- **Test.** `TestOpenBugIsolatedNodeServesItsStaleCellMap` is the expected failure.

## The cells refused each other after a renewal of their certificates

- **Found by** an independent tester (a model).
- **Symptom.** Once the former certificates had expired, or their authority was removed, calls between cells got 401 until a restart. A cell missed `config apply --fleet`, and so an alert.
- **Cause.** The synchronization never lets its connection idle. The other cell verifies the certificate of that connection's handshake at each request.
- **Fix.** A node replaces its client of a cell when its certificate has changed.
- **Test.** `TestCallToACellPresentsTheRenewedCertificate`.
- **Cost.** New handshakes after a renewal.

## A client of a joining cell took the fleet's cell map, which lacked that cell

- **Found by** a developer (a model), while fixing [the redirects of such a cell](#a-joining-cell-sent-its-agents-away-with-a-redirect-of-a-read).
- **Symptom.** Before `cells add`, a client of several clusters learned the file's cell map. When the joining cell then stopped answering, the default cell acknowledged its cluster without the ledger.
- **Cause.** The client asked the directory for a newer map, and took it for its higher revision.
- **Fix.** While it has only a file's map, it takes one that lacks a cell of that only from its own servers.
- **Test.** `TestClientOfAJoiningCellTakesNoCellMapWithoutIt`.
- **Cost.** Until `cells add`, that client waits with a cluster whose owner is not in the file.

## Accepted transfers could exceed the target's memory limit

- **Found by** an independent tester (a model).
- **Symptom.** Under `--memory-limit 256Mi`, a drain of 12 clusters with 40 MiB behind a gap each took 485 MiB, and one move of 120 MiB took about 300 MiB.
- **Cause.** The [check of a transfer's size](#moving-a-cluster-with-a-long-gap-ran-the-target-out-of-memory) sees one cluster, and neither concurrent transfers nor overhead.
- **Fix.** The target writes each part to the block store, and reads one at a time at the adoption. Concurrent transfers share 16 parts in flight instead of 8 each. The check of the size remains only for a target without feature version 3.
- **Measured** as the peak of `RssAnon` in a target of one node, on a busy machine, during a drain of 12 clusters:

  | Behind each gap | `--memory-limit` | Before | Parts on disk | Also the shared window |
  |---|---|---|---|---|
  | 40 MiB | 256 MiB | 485 MiB (the tester's run) | 405 and 429 MiB | 349 MiB |
  | 80 MiB | 512 MiB | 1,256 and 1,092 MiB | not run | 449 and 406 MiB |

- **A wrong guess.** The parts on disk were expected to suffice. A heap profile then showed 48 MiB in flight, in about four copies: the encoded input, Raft's clone, the log's frame and the dispatcher's parse.
- **What remains** does not grow with the transfers: 64 MiB of the log's cache, the block store's cache and the collector's headroom. So a limit of 256 MiB is still exceeded; the manual asks for 1.5 GiB beside the ledgers.
- **Tests.** `TestStagedPartsAreInTheBlockStoreUntilNoFileNeedsThem`, `TestAttemptThatStartsAgainKeepsItsParts`, `TestMissingStagedPartStopsTheClusterInsteadOfRefusingTheTransfer`, `TestMoveWithMoreWaitingActionsThanTheTargetCanHoldInMemoryWaitsForItsUpgrade`.
- **Cost.** Each part is written to the block store and read once more. The effect on the pause of a move was not measured.

## A confirmed drain lists a deleted cluster, which could not be deleted again

- **Found by** an independent tester (a model).
- **Symptom.** After `cells confirm --drained`, a deleted cluster of that cell paged as `unchecked`, and `clusters delete` answered 409.
- **Cause.** The new record dropped `deleted`, so the cluster counted as a lost one whose unknown epochs can have alerts in a feed.
- **Failed attempt.** Keeping only `deleted` ended the page. But if the cluster had reported again after the backup, the status said "No cluster is known" although a live ledger was lost.
  The backup is the same in both cases, so the cluster must be listed in both.
- **Fix.** The record has `deleted` and `lost`. The cluster is listed, and can be deleted: a feed with alerts of a later epoch would have come with a later record.
- **Test.** `TestConfirmedDrainListsADeletedClusterUntilItIsDeletedAgain`.
- **Cost.** None.

**The information does not exist.** The drained cell is gone, and whatever it did after the backup is on no remaining disk. A deleted cluster may have reported again, and a live one may have been deleted.
Publishing each deletion to the directory would change neither case. So the cluster stays `unchecked` and pages, and the status now names both explanations and the remedy. The test above has the first pair
of histories, and `TestClusterThatMayHaveBeenDeletedInADrainedCellIsUncheckedUntilItIsRetired` the second.

## A deleted cluster counted as a ledger when its cell joined a fleet

- **Found by** an independent tester (a model). [Keeping a joining cell's clusters](#a-running-cell-lost-its-clusters-when-it-joined-a-fleet) caused it.
- **Symptom.** `cells add` was refused for a name that the fleet has, also after `clusters delete` in the joining cell. A first cell map could likewise prefer the deletion to another cell's ledger.
- **Cause.** The cell's report did not tell a deleted cluster from a live one.
- **Fix.** It lists them apart. A deleted name stays in that cell, which refuses its old epochs, only if no other cell has the cluster.
- **Tests.** `TestDeletedClusterDoesNotBlockTheAdditionOfItsCell`, `TestFirstCellMapPrefersALedgerToADeletion`.
- **Cost.** The field `deleted_clusters` of a report.

## A device that moves to a new slice is unknown (open)

**Found by** a model, in an earlier review.

**How it showed.** A driver split a slice, and wrote the shrunken one first. Allocating a moving device before the next write was a false `unknown-device`.

**Cause.** The agent takes each device that an updated slice omits as withdrawn.

**Fix.** None. An attempt kept such devices while the update raised `resourceSliceCount`, and so made the allocation of a withdrawn device `safe`. It was not landed.
Up to the allocation, the commits of a move equal those of a withdrawal, so no verdict is right for both. The warning clears when the next slice lists the device, and it pages only after 60 s.

**Test.** An expected failure in `internal/source/kube/adapters/testdata/open-bugs.txt`.

## A drain discarded a joined cell's limits

- **Found by** an independent tester (a model).
- **Symptom.** A cell that had `fleet_limits` before it joined was drained. A breach in its former cluster no longer paged.
- **Cause.** Without a shared configuration only that cell checks its limits, and the drain did not look at them.
- **Fix.** The drain is refused until the configuration is shared or the limits are removed.
- **Test.** `TestCellWithItsOwnLimitsIsDrainedOnlyOnceTheConfigurationIsShared`.
- **Cost.** The optional field `has_own_limits` of a cell's load.

## A drain left the page of an expected cluster open

- **Found by** an independent tester (a model).
- **Symptom.** The page never resolved. Without one configuration, the fleet also became `current`.
- **Cause.** The drain looked at ledgers and records, and a cluster that has never reported has neither.
- **Fix.** A cell whose own configuration expects such a cluster is not drained. With one configuration, the directory's cell expects it once its home is closed, and the drain waits for the home's resolution.
- **Test.** `TestDrainKeepsAnExpectedClusterAndResolvesItsIncident`.
- **Cost.** `expected_clusters` in a cell's load. The first page resolves as `moved`, and the directory's cell opens another.

## A drain left the cell's own incidents open for good

- **Found by** an independent tester (a model).
- **Symptom.** The page for `data-loss` never resolved once its cell was drained and switched off.
- **Cause.** The removal waited for undelivered notifications, but not for open incidents without a cluster, which no move takes along.
- **Fix.** The removal is refused while such an incident matches a receiver. The error names it.
- **Test.** `TestCellWithAnOpenIncidentIsNotRemoved`.
- **Cost.** The drain fails after 30 s, with its clusters moved, and must be repeated once the incident has resolved or is closed.

## A drain of a cell whose alerts had all expired lost the end of its feed

- **Found by** an independent tester (a model).
- **Symptom.** A cursor that had missed those alerts no longer got a notice. After an earlier interrupted drain, the copied alerts returned instead, and a cursor beyond them counted as lost.
- **Cause.** The archive took its last `seq` from the alerts that it copied.
- **Fix.** A closed cell reports its last `seq`. If the copy finds no alert although the archive ends before that, a command without alerts sets the archive's end and hides its earlier blocks.
- **Rejected.** Reporting the last expired `seq` instead: more can expire between the report and the copy, while the end of a closed cell's feed is final.
- **Tests.** `TestArchiveOfACellWithOnlyExpiredAlertsHasItsLastSeq`, and `TestCursorBeforeTheExpiredAlertsOfADrainedCellGetsANotice` with real processes.
- **Cost.** The optional field `last_alert_seq` of a cell's load. The stored archive has no new field.

## A cell could not be drained after an interrupted drain

- **Found by** an independent tester (a model).
- **Symptom.** A drain was killed while it copied the alerts, and was undone. Once retention had passed the copied part, each further drain failed with 410.
- **Cause.** The copy resumed at the end of the partial archive.
- **Fix.** After a 410 it starts at the oldest retained alert, and the blocks before the gap count as expired.
- **Test.** `TestDrainResumesAnArchiveThatRetentionHasOvertaken`.
- **Cost.** One optional field each of an archive and of its command. The hidden blocks stay on disk until the archive expires.

## A drain keeps selecting a cell that refuses the move

- **Found by** an independent tester (a model). **Open;** no code was tried.
- **Symptom.** Each `cells drain` exits with 2 and names the least loaded cell's receivers, although another cell would take the cluster.
- **Cause.** `buildPlan` ignores the cells' settings. The [comparison of incident receivers](#a-move-was-accepted-although-the-target-could-page-for-no-incident) added one such refusal.
- **Test.** The expected failure `drain_selects_cell_that_refuses.py`.

## A drain shortened the retention of alerts

- **Found by** an independent tester (a model).
- **Symptom.** Alerts that were due to stay for 90 days expired at the shorter `alert_age` of the directory's cell.
- **Cause.** An archive expires by the settings of the cell that keeps it, and nothing compared the two.
- **Fix.** The drain is refused, at its start and again before the removal.
- **Test.** `TestDrainThatShortensTheRetentionOfAlertsIsRefused`.
- **Cost.** The operator must align `alert_age` first. The load of a cell has the field `alert_age_ns`.

## A drained cell that was switched on again stopped the directory's cell

- **Found by** an independent tester (a model).
- **Symptom.** After `cells confirm --drained`, the directory's cell answered 503 once that cell ran again. After a second `confirm` the fleet was `current`, without the cluster whose ledger the restore had lost.
- **Cause.** The confirmation takes one revision and a drain three, so the drained cell's map counted as later. Adopting it also discarded the list of lost clusters.
- **Fix.** The directory takes no cell map from a removed cell, and that cell adopts its removal whatever the revisions are. A cell that loses its confirmation keeps the list.
- **Tests.** `TestCellThatReturnsAfterItsConfirmedDrainStaysRemoved`, `TestLateCellMapKeepsALostClusterInTheStatus`.
- **Cost.** None.

**A bug of that fix,** found by an independent tester (a model): the returned cell ignored later cell maps with a lower revision than its own, and
called the fleet `current` without a cell that was added since. It now takes every map that differs (`TestRemovedCellWithAHigherRevisionFollowsTheDirectory`).

## Several empty cells acknowledged the actions of an added cell

- **Found by** the author of the [fix for one cell](#an-empty-directory-kept-a-second-owner).
- **Symptom.** All cells of the file lost their disks while an added cell was down. They acknowledged its clusters' actions, and dropped them when it returned.
- **Cause.** Only the lost disks recorded the added cell. The others then had the same state, files and messages as a new fleet.
- **Fix.** `cells add` refuses a cell that the file of the directory's node, read again, does not list. Empty cells wait for every cell of their file, and the directory
  is not seeded while another of its nodes lists a further cell.
- **First fix, replaced.** Every new fleet waited for `cells confirm`. That did not depend on the file, but stopped every program that starts a fleet as release 0.1.0 describes.
- **Rejected.** Passing the acknowledged actions to the returning owner. After a snapshot they have verdicts from a ledger without the frozen charges, and would get second ones.
- **Tests.** `TestCellIsAddedOnlyOnceTheFileListsIt`, `TestSeveralEmptyCellsWaitForAnAddedCell`, `TestEmptyDirectoryWaitsForACellInTheFileOfOneNode`.
- **Cost.** One edit before each `cells add`. A new fleet of one cell no longer needs `cells confirm`.
- **Limit.** Empty cells whose files are all from before the addition still equal a new fleet, now also if those list one cell (`TestSecondOwnerEndsOnceTheAddedCellCalls`).
  `TestOpenBugEmptyDirectoryWithAStaleFileAcceptsAClusterOfAnAddedCell` is the expected failure.

**A bug of that fix,** found by an independent tester (a model): one edited file was enough for `cells add`, and the loss returned when that node got a peer's file. The command now checks
each node of the directory that answers, by the field `file_cells` of a report (`TestCellIsNotAddedWhileTheFileOfAnotherNodeLacksIt`). A fleet that grew before this check needs its files edited by hand.

## An empty directory kept a second owner

- **Found by** an independent tester (a model).
- **Symptom.** The directory's cell started empty, or from a backup older than the directory, while an added cell that its file lacked was down. It accepted that
  cell's cluster, and both cells owned it for good. Its violations raised no alert.
- **Cause.** A cell without a copy took the fleet for new. The two assignments had the same generation, so neither replaced the other.
- **Fix.** Without any copy, the directory is seeded only if a cell has clusters and has never lost data, if the file has several cells and none was restored, or after
  `cells confirm`. A rebuild supersedes two records of one generation, in favour of the cell that has kept its data.
- **Tests.** `TestEmptyDirectoryOfOneCellWaitsForAnAddedCell`, `TestCellsRestoredFromBeforeTheDirectoryWaitForAnAddedCell`, `TestSecondOwnerEndsOnceTheAddedCellCalls`.
- **Cost.** A new fleet of one cell needed `cells confirm`, until the fix below. The field `has_lost_data` of a report.
- **Left open** was a file with [several cells that are all empty](#several-empty-cells-acknowledged-the-actions-of-an-added-cell).

**A bug of that fix,** found by an independent tester (a model): with two added cells, the report of one settled the other's cluster for the
emptied cell, and the real owner dropped its ledger. An added cell now wins in any report (`TestReportOfAThirdCellLeavesAClusterWithItsFirstOwner`).

## An expected cluster was placed against its pin

**Found by** an independent tester (a model).

**How it showed.** With every cell up, a new cluster that `expected_clusters` named stayed in its home cell.

**Cause.** The home keeps a cluster that its status lists, and the status also lists expected ones.

**Fix.** Only clusters that have reported count.

**Test.** `TestExpectedClusterPagesUntilItReportsAtItsPin` in `test/cells`.

**A bug of that fix,** found by an independent tester (a model): if the source did not follow its redirect to a cell that did not expect the cluster, no cell listed it, and the fleet
read `current`. A move before the first report did that on the earlier build too. Without a shared configuration the home now keeps such a cluster, and the move is refused
(`TestUnreportedClusterGoesToNoCellThatDoesNotExpectIt`).

Another independent tester (a model) showed that the home was wrong if only a third cell expected the cluster. It now goes to a cell that expects it
(`TestUnreportedClusterGoesToTheCellThatExpectsIt`). A cell that does not answer at that moment is not considered, and neither is one that may not take the cluster:
a third tester showed that it otherwise went to a dedicated cell (`TestDedicatedCellGetsNoUnpinnedClusterThatItExpects`).

**Cost.** If the cell of its pin does not expect it, the cluster stays in a cell that does until a `rebalance`.

## A cell ignored an expected cluster whose home was another cell

**Found by** an independent tester (a model).

**How it showed.** A cell expected a cluster that was pinned to it, and whose agent never started. No status listed it, nothing paged, and `status --exit-code` was 0.

**Cause.** Only the home of an unreported cluster listed it, also if the cells had separate configurations.

**Fix.** Without a shared configuration, each cell lists the unassigned names that it expects, except those that are pinned to another cell and have another home. Once
another cell gets the cluster, a review resolves the incident as `moved`. Nothing had resolved such an incident before.

**Test.** `TestExpectedClusterPagesUntilItReportsAtItsPin` in `test/cells`.

**Cost.** Cells with separate configurations that expect the same unpinned name each page for it. A review has the further field `reassigned`.

## Findings were empty during a move

- **Found by** an independent tester (a model).
- **Symptom.** Without any fault, a follower of the source listed no findings for a cluster with a standing over-commit.
- **Cause.** A node can evaluate the `drop` before it applies the decision, which is in another log. The scan took the missing ledger for one without findings.
- **Fix.** A dropped ledger has its own error, which gives 503.
- **Test.** `TestReadOfADroppedLedgerIsUnavailable`.
- **Cost.** A list of the cell's findings can fail during a move.

## `alerts --fleet` exited 0 while a cluster was unchecked

Found by an independent tester (a model).

**Symptom.** The manual promises exit code 3 if something is unchecked. With a gap in a cluster the command exited 0.

**Cause.** It counted only cells that could not be read.

**Fix.** After the list it reads the fleet's status, names each selected cluster that is unchecked, and exits with 3.

**Test.** `TestFleetAlertsExitWith3WhileClusterHasGap`.

**Cost.** One status request to every cell. Not measured.

## A slow reader of the fleet's alerts saw a healthy cell as unreachable

Found by an independent tester (a model).

**Symptom.** `alerts --fleet` into a slow consumer exited 3 with `cell-unreachable`, and lacked most alerts of that cell.

**Cause.** The merge reads no alert of one cell while another has older ones, and a cell aborts a reply that is not read for 30 s.

**Fix.** The merge requests the rest after the last `seq`, as long as each reply delivers an alert.

**Test.** `TestReadAlertsResumesAbortedReplyWhileItMakesProgress`.

**Cost.** One more request before a cell that failed in mid-reply is reported. Not measured.

## `config apply --fleet --revision N` can undo a later change (open)

- **Found by** an independent tester (a model).
- **Symptom.** Cell a had one more local apply than b. N is read at a, somebody changes the fleet's configuration, and the apply goes to b. It exits with 0, and the other change is gone.
- **Cause,** from the tester's reading of the code: `ShareConfig` compares N with the cell's own counter.
- **Fix.** None. No code was tried, for lack of time.
- **Test.** `fleet_config_revision_differs_between_cells.py` is the expected failure.

## Fleet limits did not page while the directory's cell was down

- **Found by** the author of the [design](../fleet-limits.md#one-page).
- **Symptom.** `plimsoll limits` reports the breach on the other cells, and no incident opens.
- **Cause.** Only the directory's cell records breaches.
- **Fix.** A cell whose synchronization fails samples the limits too, and begins a breach unless the directory or a standby with a lower name answers. Each cell reports the breaches that it has taken over, so the returning directory does not repeat them.
- **Rejected.** Remembering the directory's breaches, to omit them in the takeover. The directory may have committed one and died before it was delivered. Ending the standby's incident when the directory returns would resolve a breach that stands.
- **Tests.** `TestFleetLimitPagesWhileTheDirectoryIsDown`, `TestStandbyPagesOnlyWhileNoPreferredCellAnswers`, `TestBreachThatAStandbyHasTakenOverDoesNotPageAgain`.
- **Cost.** A breach can page once on each side of a partition, and once more if the cell with its incident is down. Without the directory, every cell reads the usage of every other each second; with it, nothing is added.

### Why two cells cannot page exactly once

Let a tenant exceed the limit in each of the cells A and B alone. If B is dead, A must page. If A is dead, B must page. In a partition each gets the same messages as if the
other were dead, so both page. The receiver cannot merge the two: a common key would have to name the breach, and the cells cannot agree where one breach ends and the next begins.
A key without that would hide the tenant's next breach.

So the choice is between a missing page and a repeated one, and the repeated one does less harm. A majority of three or more cells could agree on each breach, but that needs consensus between
cells, and would not help a fleet of two.

## Queries for the newest fleet alerts ran a node out of memory

**Found by** an independent tester (a model).

**How it showed.** 250 concurrent requests for `/v1/fleet/alerts?newest=10000` killed a node.

**Cause.** Each request kept 10,000 decoded alerts.

**Fix.** A first pass keeps only their positions, and a second streams them.

**Test.** `TestNewestFleetAlertsAreNotKeptInMemory`.

**Cost.** Such a query reads its alerts twice.

## The fleet's status omitted a cluster that moved during the request

- **Found by** an independent tester (a model).
- **Symptom.** `status --fleet --exit-code` exited with 0 while a cluster had a gap.
- **Cause.** The target answered before the cluster arrived, and the source after it had left.
- **Fix.** Before it answers `current`, the node asks every cell again, and lists the clusters of both rounds. Only a cluster that makes a whole move within each round can still be missed.
- **Test.** `TestFleetStatusListsAClusterThatMovesDuringTheRequest`.
- **Cost.** The status of a healthy fleet takes two requests to each cell instead of one.

## A cell's fleet limits stopped paging when it joined a fleet

- **Found by** an independent tester (a model).
- **Symptom.** `plimsoll limits` said `exceeded`, and no incident opened.
- **Cause.** Only the directory's cell watched limits, and it had another configuration.
- **Fix.** Until the configuration is shared, each cell watches its own limits, also while it awaits `cells add`. It then ends its breaches, and the directory's cell takes over.
- **Test.** `TestCellPagesForItsOwnLimitUntilTheConfigurationIsShared`.
- **Cost.** Two cells that each brought the same limit both page for it, and a breach that outlasts `config apply --fleet` pages again from the directory's cell.

## A running cell lost its clusters when it joined a fleet

- **Found by** an independent tester (a model).
- **Symptom.** After `cells add`, or while one cell of a first cell map was down, another cell accepted the clusters without their ledgers, and violations raised no alert.
- **Cause.** A cell with clusters routed by its file until it reached the directory, and `cells add` ignored the added cell's clusters.
- **Fix.** Until then a cell accepts only clusters that it has, and redirects none if the file misroutes one of them. The directory records the clusters of each cell that joins,
  before that cell registers. `cells add` refuses a name that the fleet has.
- **Tests.** `TestFirstCellMapMovesNoClusterWhileACellIsDown`, `TestAddedCellKeepsItsClusters`.
- **Cost.** During an upgrade of a fleet from 0.1.0, a new cluster gets 503 until all cells are upgraded.

## A joining cell sent its agents away with a redirect of a read

- **Found by** an independent tester (a model), with the real agent.
- **Symptom.** A running cell restarted with a file that did not list its cluster. Before `cells add`, the agent left for the default cell and started a second ledger there.
- **Cause.** [The earlier fix](#a-running-cell-lost-its-clusters-when-it-joined-a-fleet) covered only actions, and ignored retired clusters. A status query got a redirect with the file's cell map, by which the client routes everything.
- **Fix.** Until it has a copy of the directory, a cell puts that map in no reply if it misroutes one of its clusters, or if the node cannot tell yet. That covers reads, moves and `GET /v1/cells`.
- **Test.** `TestJoiningCellSendsNoCellMapThatMisroutesItsCluster`.
- **Follow-up.** `cells confirm` read `GET /v1/cells`, which could then wait for it. It reads the directory's report instead (`TestFirstCellMapIsConfirmedAtACellWithAnUnlistedCluster`).
- **Cost.** Until then those requests get 503, and so does a query about a cluster that the cell does not have.

## One fleet configuration blocked every later one

- **Found by** an independent tester (a model).
- **Symptom.** YAML under 1 MiB whose JSON is larger got 500, and so did each later `config apply --fleet`.
- **Cause.** The directory stored the JSON, which each cell then read with the limit for input.
- **Fix.** Such a document is refused before it is stored.
- **Test.** `TestFleetConfigurationThatNoCellCouldReadIsRefused`.
- **Cost.** None: `config apply` had the same limit.

## A cluster with about 180 epochs could not be moved

- **Found by** an independent tester (a model).
- **Symptom.** The move failed with 400 after the fence, and actions got 503 for 7 s at each attempt.
- **Cause.** The last part of the verdicts' transfer has all epochs with their unsealed verdicts, and a command has at most 2 MiB.
- **First fix.** The source measured that header and refused the move before the fence. It still does so for a target without feature version 3.
- **Fix.** Earlier parts store a large header as entries that no query reads, under its digest. The last part has only that digest, so all epochs still appear in one command.
- **Rejected.** A few epochs in each part, which would show queries a part of them and mix the epochs of concurrent attempts. Sealing the tails before the move would change blocks that nodes must have in common.
- **Tests.** `TestEpochsThatExceedOnePartAppearTogether`, `TestMoveWithManyEpochsWaitsForTheUpgradeWithoutFencingTheCluster`.
- **Cost.** A header of over 512 KiB is written to the store and read once.

## A move was decided while the directory's cell was down

- **Found by** an independent tester (a model).
- **Symptom.** No cell accepted the cluster for the whole outage, and the move could not be cancelled.
- **Cause.** The source contacted the directory only before the transfer, but the target's commit needs it.
- **Fix.** The source contacts it again just before the decision. Only a failure between those two steps still makes the cluster wait.
- **Test.** `TestMoveIsNotDecidedAfterTheDirectoryHasFailed`.
- **Cost.** One more commit in the pause of a move. Not measured.

## A drain filled its target beyond its memory

- **Found by** an independent tester (a model).
- **Symptom.** The command exited 0, and the target then answered 429 for its own clusters.
- **Cause.** No step compared the ledger with the target's free memory.
- **Fix.** Before the fence, the source refuses a move that would take the target over 90%. That alone failed the original case, because a drain runs
  twelve moves at once. So the source checks again before its decision, with the clusters under way, and cancels the move.
- **Test.** `TestMoveToACellWithoutMemoryIsRefused`.
- **Cost.** Two more calls for each move.

## A move changed a cluster's settings without a word

**Found by** a review of the documents (by a model).

**How it showed.** A move to a cell with other ratios, exceptions or rule modes, or with no receiver, succeeded. The cluster then gets other verdicts,
or pages nobody.

**Cause.** Each cell has its own configuration, and only the manual said to copy it.

**Fix.** Before the fence, the source compares digests of the settings that apply to the cluster, and refuses with the names of the fields that
differ. Receivers may differ, but the target needs one if the source has one. A fleet with one configuration is not compared.

Another tester (a model) then showed that filters by severity or rule, and `limits.ledger_bytes`, were left out. Both are now compared.

**Tests.** `TestMoveIsRefusedIfTheTargetHasOtherSettings`.

**Cost.** A move, rebalance or drain between cells whose settings differ on purpose needs them equal for that cluster first.

## A move, or a restore after one, resolved a page that still stood

**Found by** an independent tester (a model).

**How it showed.** A cell that was restored from before a move resolved an incident that was open in the new owner. Moving an unchecked cluster
resolved its page, and paged again a minute later.

**Cause.** The restored cell had no record of the handover, and so resolved at every receiver. Every `cluster-unchecked` incident stayed behind, not
only one that the move had caused.

**Fix.** A cell that frees a cluster without a handover sends nothing for its incidents. Only an incident about a cell's own wait for a move or for
the directory stays behind.

**Tests.** `TestRestoredSourceDoesNotResolveMovedIncident` and `TestUncheckedIncidentMovesWithItsCluster`.

**Cost.** If the cell was lost before a receiver of only that cell accepted `moved`, the restored cell does not send it.

## A move returned a cluster to the former fleet configuration

- **Found by** an independent tester (a model).
- **Symptom.** Just after `config apply --fleet` removed an exception, a moved cluster's over-commit was `safe` in the target, in 4 of 8 moves. After the first such command, the target's former retention deleted the moved verdicts.
- **Cause.** With one configuration a move compares no settings, and the target applied it only at its next reconciliation, up to 250 ms later.
- **Fix.** The target synchronizes with the directory and applies the configuration before it copies verdicts, and again after the source's fence.
- **Test.** `TestTargetAppliesTheFleetConfigurationBeforeItCopiesVerdicts`, `TestTargetAppliesAFleetConfigurationFromJustBeforeTheFence`.
- **Cost.** One more request to the directory during the pause.

## A move was accepted although the target could page for no incident

- **Found by** an independent tester (a model).
- **Symptom.** A standing page resolved as `moved` and opened nowhere, and `cluster-unchecked` reached nobody.
- **Cause.** The comparison of receivers counted a webhook in mode `alerts`, and omitted the incidents about checking.
- **Fix.** It also compares the rules whose incidents are delivered, with `cluster-unchecked`, `ledger-stopped`, `window-disputed` and `window-lost`.
- **Test.** `TestMoveToACellWithoutAReceiverOfIncidentsIsRefused`.
- **Cost.** The field `incident_rules` between cells. A target that omits it is not compared.

## A move to a cell with shorter retention deleted verdicts

**Found by** an independent tester (a model).

**How it showed.** `cells move` succeeded although the target's `verdict_age` was below the age of the cluster's verdicts. A violating window then read `unchecked`.

**Cause.** `checkTargetSettings` did not compare retention, so a move deleted what `config apply` deletes only with `--allow-deletion`.

**Fix.** The move is refused if the target's `verdict_age` is shorter, or if its `verdict_bytes` is lower and below the verdicts of both cells together.

**Test.** `TestMoveIsRefusedIfTheTargetRetainsFewerVerdicts`.

**Cost.** Such a move is refused also if this cluster's verdicts are recent or small enough. `GET /v1/moves/{cluster}` has three more fields.

## Moving a cluster with a long gap ran the target out of memory

- **Found by** an independent tester (a model).
- **Symptom.** With 700 MiB of actions behind a gap, a target with `--memory-limit 256Mi` crashed.
- **Cause.** The target keeps the parts of a transfer in memory until it adopts them, and the check of its memory counted only ledgers.
- **Fix.** Before the fence, the source measures the cluster's stored blocks, and refuses the move if the target cannot hold them.
- **Test.** `TestMoveWithMoreWaitingActionsThanTheTargetCanHoldIsRefused`.
- **Cost.** The source reads those blocks once more. Such a cluster cannot move until its gap has ended and a checkpoint has deleted the blocks.
- **Not fixed.** Concurrent moves, repeated attempts and what arrives between the check and the fence are not counted. Staging on disk would cover them. No code was tried for it.

## One waiting move stopped a sender's other clusters

- **Found by** an independent tester (a model).
- **Symptom.** The other clusters read `source-silent` within 8 s, and after 32 MiB none of their actions was sent.
- **Cause.** The refused batch stayed at the head of its cell's queue, whose window and heartbeats depend on the oldest batch.
- **Fix.** A batch leaves the window once one of its clusters has another route. `Flush` still waits for it.
- **Test.** `TestMovingClusterStopsNoOtherClusterOfASender`.
- **Cost.** None.

## One partitioned node of the directory's cell blocked `cells add`

- **Found by** an independent tester (a model). The [check of every node's file](#several-empty-cells-acknowledged-the-actions-of-an-added-cell) caused it.
- **Symptom.** A follower could not reach its peers, but its API answered. `cells add` failed with 503, although the cell had quorum.
- **Cause.** A node listed the cells of its file only in its report of the directory, which needs quorum.
- **Fix.** `GET /v1/directory?file=true` reads only the file. A partitioned node's stale file still refuses the addition.
- **Test.** `TestCellIsAddedWhileANodeOfTheDirectoryIsPartitioned`.
- **Cost.** One parameter of a call between nodes.

## A configuration of 14,000 pinned limits put every node into a crash loop

**Found by** an independent tester (a model).

**Symptom.** With about a thousand clusters, applying a valid configuration of under 1 MiB made all nodes run out of memory, again at each restart.
The first reproducer used retired epochs, which no longer have ledgers, so it passed until it was given distinct clusters.

**Cause.** Each ledger copied the pins into its own map. After a restart each cluster also decoded its own copy of the configuration from its file.

**Fix.** A ledger keeps a sorted list of pointers to the pins, and equal configurations are decoded once.

**Test.** `TestClustersShareTheMemoryOfPinnedLimits`.

**Cost.** A pin is found by binary search when a limit changes. Each cluster's file still has a copy of the configuration. Speed: not measured.

## A read that a move overtook was empty

- **Found by** an independent tester (a model).
- **Symptom.** Around `cells move`, the source listed no incidents and no status for a breached cluster, and answered 404 for its findings.
- **Cause.** The handlers checked the owner before the read barrier, during which the node applied the move.
- **Fix.** They check the owner again afterwards, as do verdicts, windows, the cluster's description and the console.
- **Test.** `TestReadThatAMoveOvertakesIsRedirected`.
- **Cost.** One more lookup in the cell map for each read. A list of a cluster's findings fails if that cluster moves before its end.

## After `recover`, the fleet's configuration reached no other cell

- **Found by** an independent tester (a model).
- **Symptom.** A rule that was on for the fleet gave `safe` in the other cells.
- **Cause.** The recovered directory had lost a revision but stayed confirmed, so it used that number again. Copies are compared by revision.
- **Fix.** A confirmation names the cell's last loss of data. After another, the cell waits as a restored one does, and so also learns which clusters have left.
- **Test.** `TestRecoveredDirectoryRegainsTheFleetConfiguration`.
- **Cost.** After `recover` a cell of a fleet waits for the directory, and the directory for every cell.

## A rolled-back directory refused the later cell map

- **Found by** a developer (a model), as a lead. [Checking the sender of a cell map](restores.md#a-trial-restore-replaced-the-real-cell-map) caused it.
- **Symptom.** A cell got new addresses and a cluster, and the directory's disks were then rolled back in place. Both cells acknowledged that cluster for good.
- **Cause.** The directory took itself for complete, and looked for the sender only at the former addresses.
- **Fix.** If the cell does not answer there, the directory probes the servers in the offered map.
- **Test.** `TestRolledBackDirectoryTakesTheCellMapOfACellAtNewAddresses`.
- **Cost.** One more call for such an offer.

## With TLS and tokens, a directory that had lost an added cell refused its call

- **Found by** an independent tester (a model).
- **Symptom.** After the directory's disks were rolled back to before a `cells add`, it and the added cell both acknowledged one cluster, without end.
- **Cause.** The added cell's certificate was for no host of the cell map, so it could not offer its later map.
- **Fix.** The directory also accepts the certificates of a cell that only its file lists. `cells add` has checked that file, and a drained cell stays in the map as removed.
- **Test.** `TestRolledBackSecuredDirectoryLearnsAnAddedCell`.
- **Cost.** If the directory restarts between the edit of its file and `cells add`, the new hosts are admins there before the command.
- **Open.** With a file from before the addition, nothing tells the added cell from another holder of a certificate. Accepting its map would let any such holder take over the fleet, and stopping
  a cell that gets 401 would let one wrong token end all its checking. A restart with the edited file ends it. `TestOpenBugEmptySecuredDirectoryWithAStaleFileRefusesAnAddedCell` is the expected failure.

## With TLS and tokens, the directory's cell could not move to other hosts

- **Found by** an independent tester (a model).
- **Symptom.** After a restore on other hosts, or a replacement of all members, `cells add` of that cell got 401 through every cell. A restored one never served.
- **Cause.** The command probed the new servers with the node's certificate, which counts as a token only for a host that is listed already.
- **Fix.** A change of a listed cell's servers calls other nodes with the requester's token, as a fleet-wide query does. Who is admitted has not changed.
- **Rejected.** Admitting the hosts in a node's file to its own cell. A removed host would stay an admin until every node had restarted.
- **Test.** `TestSecuredDirectoryIsRestoredOnAnotherHost`.
- **Cost.** That token must be valid in the directory's cell and in the changed one.

**A bug of that fix,** found by an independent tester (a model): `cells add` on a trial of the directory made it a second serving instance, as it already did without TLS. A restored directory now
refuses the command while a confirmed instance answers at its listed servers (`TestRestoredDirectoryTakesNewAddressesOnlyOnceTheOriginalHasStopped`). It cannot notice one that it does not reach.
An original that is down during that command and returns has [its own entry](restores.md#a-directory-that-was-replaced-while-it-was-down-served-again-partly-open).

## An added cell called the fleet current while another cell was down

- **Found by** an independent tester (a model). [The wait for every other cell](restores.md#a-directory-restored-from-before-cells-add-served-without-the-added-cell) made it last.
- **Symptom.** A running cell was added while another was down. Its fleet status was `current`, and its fleet alerts had no notice of that cell.
- **Cause.** Until it registers, it knows only the cells of its file, and it does not report that it waits, because it checks its own clusters.
- **Fix.** It answers for the fleet, also in `GET /v1/limits`, only if the directory's cell shows that no directory exists yet.
- **Test.** `TestUnregisteredCellAnswersNoFleetQuery`.
- **Cost.** 503 from that cell until it has joined. While the directory is being formed, its fleet queries need the directory's cell.

## A stale history could not be deleted

**Cause.** Every request that names a cluster goes to its owner, so none could mean another cell's copy.

**Fix.** `DELETE /v1/clusters/{name}/stale-history` never redirects, and applies only where another cell owns the cluster. A parameter of the ordinary deletion
was rejected, since a client that knows the owner would send it there.

The first version resolved the stale history's incidents unconditionally. If both cells had received the same action, that ended the owner's page, which has the same ID.
The cell now asks the owner for each of those IDs, and refuses while one is open.

**Test.** `TestDeletedStaleHistoryBlocksNoMove` in `test/cells`.

## A former directory announced its own servers

`cells failover` of the directory's cell hung once in `TestFailoverUnderLoad`, and a third cell logged for seven minutes that the new directory's servers belonged to the lost cell.
The temporary instance still has the registered instances, so it visits the other cells as a directory does. It announced its own servers with the successor's revision to a cell that lagged, and that
cell could then never reach the revision which ends the announcement. This path was derived from the log and the code, and only its effect was reproduced. Now only the directory announces, and a cell discards an announcement at which another cell answers.
