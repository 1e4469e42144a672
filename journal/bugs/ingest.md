# Bugs of ingest and clients

## A version that a heartbeat announced was skipped without a fault

**Found by** an independent tester (a model).

**How it showed.** The chain ended at 1, and a heartbeat named 5. Action 9 then arrived with `prev_version` 1, as from a source that lost action 5 in a crash.
The status was `current`, and the window from 1 to 9 read `clear`.

**Cause.** The chain kept only the highest heartbeat, and never compared it with the actions that it passed.

**Fix.** The chain keeps the announced versions that it has not passed. Passing one without an action, outside a lost window, is the source fault `skipped-version`.

**Test.** `TestAnnouncedVersionThatTheChainSkipsIsAFault` in `internal/engine/chain`, and `test/model`, which had the same mistake.

**Cost.** The chain's state has the field `announced`, with up to 4,096 versions. A wrong heartbeat that the chain passes before the first timeout now asks for a snapshot.
A cell that replays a log of an earlier commit with such a heartbeat computes a fault that the stored result lacks.

**Remaining.** A heartbeat that arrives after the chain has passed its version is not checked. Nor are those between the lowest 4,095 and the highest.

What remained is taken up in [requests-and-their-history.md](../requests-and-their-history.md). A single action [is now retracted](lone-stray-action-loses-a-window.md).

## A panic in a chain ended its epoch

**Found by** a review of the documented limits (a model).

**How it showed.** After a panic all actions of the epoch were `unchecked`, snapshots too, until the source started a new epoch. No accepted input is known to cause one: the test uses a body that cannot be encoded.

**Cause.** The chain was discarded, because its state may be half changed.

**Fix.** An empty chain replaces it, with keys of its own in the block store. The versions that the old one had received become a lost window, and the status asks for a snapshot. The ledger stays.

**Test.** `TestSnapshotContinuesAChainThatHasPanicked`.

**Cost.** Two optional fields in a cluster's file. The digests of the old chain are lost. An epoch that an earlier release has abandoned stays so.

## A client of several clusters crashed while a cell was down

- **Found by** CI, once, in `TestMigration` of `test/cells`.
- **Symptom.** A nil pointer dereference in `refreshRoutes` ended the program that used the Go client.
- **Cause.** The function published the address of its parameter `cluster`, and then assigned `""` to it. A concurrent call read the new string's pointer with the old string's length. No test under the race detector refreshed the routes of several clusters at once.
- **Fix.** The published variable is never assigned.
- **Test.** `TestConcurrentRouteRefreshesDoNotModifyThePublishedCluster`.
- **Cost.** None.

## A running source keeps its route to a cell that a restore has discarded (open)

- **Found by** an independent tester (a model).
- **Symptom.** A cell was added after the backups, and got a cluster. The other cells are restored and confirmed without it. The agent retries that cell until it restarts, and the cluster is `unchecked`.
- **Cause.** Only [redirects](restores.md#a-running-source-kept-a-route-that-a-restore-of-all-cells-had-discarded) make a client accept a lower revision, and a cell that is switched off sends none.
- **Why it is open.** No code was attempted. The client gets the same map from a directory with rolled-back disks while the added cell is merely down. That one would acknowledge the actions, and drop them later.
- **Test.** `TestOpenBugClientKeepsItsRouteToACellThatARestoreHasDiscarded` is the expected failure.

## Concurrent batches exceeded the client's retry budget

- **Found by** the developer who repeated the tests on an overloaded machine: `TestRetriesOfManyBatchesShareABudget` failed in 1 of about 30 runs of its package.
- **Symptom.** A node that refused everything got 4,354 requests where the budget allowed 4,068. No action was lost.
- **Cause.** `rate.Limiter.Allow` reads the clock before it takes its lock. A caller that is delayed in between sets the limiter's time back, and the next caller gains the tokens of that interval again.
- **Fix.** The retry budget and the hedge budget are charged under a mutex of the pool. The limiter of route refreshes has a burst of 1, so it refuses a delayed caller and keeps its time.
- **Test.** `TestConcurrentCallersDoNotExceedABudget` failed in 20 of 20 runs without the mutex, and in 0 of 100 with it.
- **Cost.** One more lock for each retry or hedge. A first attempt takes none.

## A conflicting resend behind a gap took quadratic time

**Found by** an independent tester (a model).

**How it showed.** 60,000 actions waited behind a gap, and came again with `prev_version` 0. In release 0.1.0 the whole cell stopped, also after a restart. Since each cluster has its own task, only that cluster stopped.

**Cause.** `findLinked` began its search anew for each candidate whose first copy did not link, decoded the spilled blocks each time, and repeated all that at each heartbeat.

**Fix.** One pass collects the candidates, and a second finds their first copies. A search without a result is not repeated until the chain moves or a candidate arrives.

**Test.** `TestConflictingResendBehindGapDecodesEachBlockFewTimes`, which took 19 s for 5,000 actions before.

**Cost.** Not measured.

## One dropped HTTP/2 connection stopped all pages

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A proxy in front of an HTTPS Alertmanager stopped passing the bytes of its open connection. No page arrived for 20 minutes,
although new connections worked.

**Cause.** The timeout of a request resets only its stream. The connection stayed in the pool, and nothing checked its health.

**Fix.** A silent HTTP/2 connection is pinged after 7 s, and closed after 7 s more. A timeout also closes the idle connections.

**Tests.** `TestDroppedHTTP2ConnectionIsReplaced`.

**Cost.** One ping every 7 s on an idle connection, and new connections after a timeout.

## A delayed heartbeat without `time` counts (open)

**Found by** an independent tester (a model).

**How it showed.** A heartbeat that the network holds back makes a stopped source's cluster `current` for 5 s.

**Cause.** Without `time`, it has the same bytes as a heartbeat that the source has just sent.

**Fix.** None. No rule can tell the two apart, and requiring `time` would leave every source of release 0.1.0 that omits it `unchecked`. Counting only the second heartbeat after a silence would narrow it, and was not tried.

**Test.** `TestOpenBugs` in `internal/engine/cluster`, an expected failure.

What remained is taken up in [requests-and-their-history.md](../requests-and-their-history.md).

## An action of a deleted epoch was acknowledged

**Found by** an independent tester (a model).

**How it showed.** A follower that was paused during a deletion acknowledged a later action of that cluster, which got no verdict.

**Cause.** A node checked only its own published state, before the commit.

**Fix.** A node acknowledges only with proof that it has published the control log as of 3 s before the commit, and checks again then. A deletion returns 3 s after its publication. Waiting for the dispatcher at each request was rejected: it would delay every acknowledgement.

**Test.** `TestNodeThatHasMissedADeletionDoesNotAcknowledgeTheEpoch`.

**Cost.** A deletion takes 3 s. A node whose control log is over 3 s behind delays its acknowledgements.

## Empty snapshot parts of one cluster made the cell refuse all others

**Found by** an independent tester (a model).

**How it showed.** Part 0 of 75,000 snapshots with 65,536 parts and no objects reserved 586 MiB. Every other cluster got 429.

**Cause.** The first part of an action allocates a bitmap of its parts, up to 8 KiB. Admission did not count it.

**Fix.** A bitmap above 200 bytes counts as growth. Parts that are smaller than their new bitmaps get 429 once those of their cluster could exceed 8 MiB or 1% of
the memory for ledgers. Further parts of a waiting action are not affected.

**Test.** `TestEmptyPartsDoNotUseUpTheMemoryOfOtherClusters`.

**Cost.** None for actions of up to 1,600 parts.

## A later epoch overtook a snapshot of the same request

**Found by** an independent tester (a model).

**How it showed.** `plimsoll send` of an ordered file with a snapshot of `c` and then an action of `c@2` left all of `c` `unchecked`.

**Cause.** Snapshot parts committed after all other batches of their request, so `c@2` took the ledger first.

**Fix.** The epochs of each cluster commit one after the other, each with its snapshot parts last.

**Test.** `TestLaterEpochCommitsAfterTheSnapshotOfAnEarlierOne`.

**Cost.** One more commit for each further epoch of a cluster in a request.

## A critical over-commit in a first snapshot never paged if its alert was a warning

**Found by** an independent tester (a model).

**How it showed.** A node was over-committed before the agent started, and had a static pod. The alert was `admission-overcommit`, and the critical finding had no incident.

**Cause.** A first snapshot pages only critical conditions, and the tracker read the severity of the alert's rule instead of the finding's.

**Fix.** The finding's severity counts too. The warning's delay still applies, because reordered reports of a kubelet can cause it.
The subject pages under the finding's rule. A first version kept the warning's, and paged twice if a configuration activated the condition during the delay.

**Test.** `TestFirstSnapshotPagesALastingCriticalFindingOfAWarning`.

**Cost.** None.

## A coverage gap ended before commits that were never read

**Symptom.** A kind became readable. Its commits after the cluster's last action read `clear`.

**Cause.** The snapshot had the state at the cursor's revision, but the version after the last action, so that no lost window preceded it. The gap ended there.

**Fix.** The snapshot has the revision of its state, and an empty transaction at the version before links it to the chain. Release 0.2.0 accepts that.
The transaction is sent like a part of the snapshot. Otherwise a successor would link its next action to the same version, which is a source fault.

The snapshot's own version is outside the gap, and a snapshot is evaluated by fewer rules than an action. So the agent lists the newly readable kinds at the preceding revision,
and if they differ, it follows the former mapping to the next unused version.

**Rejected.** A snapshot of the state after the last action would give those commits real verdicts. But that history can be compacted, and a kind that has failed may not be readable there.

**Test.** `TestCoverageGapIncludesEveryUnreadCommit` in `internal/source/agent`.

## One cluster's gap filled the disks of the followers

**Found by** an independent tester (a model).

**How it showed.** The leader had more space, and kept accepting actions behind the gap. The followers used up their reserve, and every cluster got 429. With one node down,
the other follower reached 0 bytes and the cell lost its quorum.

**Cause.** The refusal at twice the reserve looked only at the local disk. The other levels counted an unreachable member as having space.

**Fix.** Nodes report that level too. Each level applies once a member is at it and the reachable members above it are no majority.

**Test.** `TestDiskLimitsApplyWhenNoMajorityHasSpace`.

**Cost.** The field `disk_near_reserve` in the reports between peers. With one of three nodes down, one low disk makes the cell refuse actions.

## A gap inherited the timeout of an earlier one

**Found by** an independent tester (a model).

**How it showed.** Actions that were only reordered ended `unchecked`, after an earlier gap had timed out and filled, or after a gap that only a heartbeat had opened had timed out.

**Cause.** A timeout recorded the highest known version, heartbeats included. The loss lasted until the chain reached it, and the next timeout gave up everything below it.

**Fix.** The loss ends when arrivals extend the chain. A timeout gives up only as far as the highest action at the preceding one. Waiting snapshots that the timeout itself
releases do not end the loss, so every action still has its verdict two timeouts after its source stops.

**Test.** `TestLaterGapHasTimeoutsOfItsOwn`, `TestAnnouncedActionsMayArriveReorderedAfterTimeout`.

**Cost.** Further fields in the cluster file.

## A later batch of a new epoch overtook the former epoch

**Found by** an independent tester (a model).

**How it showed.** While the cell was down, a source added all of one epoch, and then versions 2 and 1 of the next in separate batches. The former epoch's violation stayed `unchecked` in 11 of 30 clusters.

**Cause.** The client held back only the first action that was added for an epoch. That need not be the one which starts its chain.

**Fix.** Every batch of an epoch waits for the batches that were unacknowledged when the epoch changed.

**Test.** `TestEveryBatchOfAnEpochWaitsForTheFormerEpoch`.

**Cost.** Those batches wait too, with the other clusters' actions in them.

## Parts of two uploads were evaluated as one snapshot

**Found by** an independent tester (a model).

**How it showed.** A source uploaded part 0, restarted, and uploaded the same state in another order. The old part 0 and the new part 1 were applied: a false page, and a frozen charge lost.

**Cause.** The chain reported the conflicting part, and still evaluated the assembly.

**Fix.** An action in several parts with a conflicting part is never evaluated. Once complete it gets `unchecked`, and any later snapshot applies.
A second upload whose other parts complete the first before any repeated part arrives still cannot be told from it: that needs an upload ID in each part.

**Test.** `TestPartsOfTwoUploadsAreNotEvaluated`.

**Cost.** The source must send another snapshot.

What remained is taken up in [requests-and-their-history.md](../requests-and-their-history.md).

## A near stray version loses the versions below it (open)

**Found by** an independent tester (a model).

**How it showed.** A source without heartbeats sends one action up to 2^20 versions above its chain, and nothing for two gap timeouts. Its later actions below that version are `unchecked`.

**Cause.** The cell receives the same input as from a source that has lost those versions, so it declares them a lost window.

**Fix.** Retraction by a heartbeat or by distance covers the other cases. Retracting every such action was not tried: a real loss would then have no lost window.

**Test.** `TestOpenBugs` in `internal/engine/cluster`, an expected failure.

What remained is taken up in [requests-and-their-history.md](../requests-and-their-history.md).

## Two new epochs made a sender start one batch for each action

- **Found by** an independent tester (a model), in the fix of [a batch that overtook the former epoch](#a-later-batch-of-a-new-epoch-overtook-the-former-epoch).
- **Symptom.** With a backlog of 40 MiB, `send` had a heap of 14 GiB.
- **Cause.** Each cluster's actions had their own predecessors, and an action with a further predecessor started a new batch.
- **Fix.** A later action of an epoch joins the open batch if its predecessors are older than that.
- **Test.** `TestInterleavedNewEpochsShareBatches`.
- **Cost.** The actions already in that batch wait too.

## A conflicting duplicate went unnoticed after 70 minutes

**Found by** a review of the documents (by a model).

**How it showed.** A source that was restored without a new epoch sent old versions with other content. They were acknowledged and dropped, and the cluster stayed `current`.

**Cause.** Digests expired by age alone.

**Fix.** An epoch's newest 1,048,576 digests do not expire. Older conflicts are still not named, but such a source's heartbeats are below the chain and no longer count, so it pages as `source-silent`. Digests for all retained verdicts would take 39 GB for three days at 30,000 actions/s.

**Test.** `TestNewestDigestsOutlastTheirAge`.

**Cost.** Up to about 10 MB of disk for each epoch.

## An old conflicting duplicate left its window clear

**Found by** a review of the documented limits (a model).

**How it showed.** The same ID with other content was acknowledged and its window stayed `clear`, once the first copy was older than both 70 minutes and 2^20 actions.

**Cause.** The first copy's digest has expired.

**Fix.** A duplicate without a digest makes the windows with its version read `unchecked`, as one without a retained verdict already did. Its verdict stays,
and it is no source fault, since it may be identical. Telling the two apart needs every digest: about 390 GB on each node for 30 days at 30,000 actions/s.

**Test.** `TestWindowWithADuplicateThatCannotBeComparedIsUnchecked`.

**Cost.** An identical retry of that age turns a `clear` window `unchecked` too. The conflict is not named in the status, and asks for no snapshot.

**A bug of the first version,** found by an independent tester (a model): each repeat counted against `verdict_bytes` again, and could expire other verdicts. A version
is now marked once. `TestUnmatchedDuplicateCountsAsRetainedDataAtMostOnce` shows it.

## Removals behind a gap used up the disk reserve

**Found by** a developer (a model), by reading the code.

**How it showed.** Near the reserve, a cluster with 150,000 `unbind` actions behind a gap was not refused. At the reserve every cluster gets 429. It was shown in a test of admission with a real chain, not on separate processes.

**Cause.** The refusal measured the waiting actions by what they would add to the ledger, which is 0 for a removal.

**Fix.** The queue also sums the sizes of its actions, and admission refuses on either sum.

**Test.** `TestRemovalsBehindGapAreRefusedBeforeTheyUseTheDiskReserve`.

**Cost.** The optional field `action_bytes` in a chain's state. Speed was not measured.

## A restart across the end of a custom kind's version loses a window

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A definition was deleted, or ended the version that the agent read, while the agent was stopped. It waited 20 s, and reported a lost window that held two over-commits of a node.
Another tester (a model) saw the same with a running agent, for a definition that was deleted about a second after its creation.

**Cause.** To resume, the API server source lists every kind at its cursor, in the version that was served then.

**Fix.** None was built. The API server cannot list a deleted kind. Another version can have another form, so the loaded state could differ unnoticed from the ledger's.
The etcd source is not affected.

**Test.** The expected failure `TestOpenBugStateBeforeTheEndOfAVersionCannotBeLoaded` in `internal/source/kube/apiserver`, and `TestOpenBugBriefDefinitionLosesHistory` in its parent.

**Later.** The kind is now [a coverage gap](../failed-custom-kinds.md) instead. `TestDefinitionEndsWhileOtherKindsAreChecked` replaces the expected failures.

## A restart set the gap timers back

**Found by** an independent tester (a model).

**How it showed.** When the preferred leader was down for 11 s, an action behind a gap got its verdict 12 s late.

**Cause.** The node continued from the ages in its checkpoint, and only the leader's timer counts.

**Fix.** Nodes report their gaps' ages once a second, and each takes over a higher age for the same gap. A restart of all nodes at once still continues from their checkpoints.

**Test.** `TestRollingRestartDoesNotRewindGapTimer`.

**Cost.** A further field in the peers' reports.

## `Close` in `OnAcknowledged` deadlocked

- **Found by** an independent tester (a model).
- **Cause.** `Close` waited for every request's goroutine, including the one that had called it.
- **Fix.** `Close` waits for the requests only, and later acknowledgements are not reported.
- **Test.** `TestOnAcknowledgedMayCloseTheSender`.
- **Cost.** A call of `OnAcknowledged` can still be running when `Close` returns.

## A backlog never crossed a slow link

- **Found by** an independent tester (a model).
- **Symptom.** 32 MB need 26 s at 10 Mbit/s. After 206 s and 257 MB on the link, 4,558 of 60,000 actions were checked.
- **Cause.** The congestion window frees a batch's share after 2 s, so all batches started, each on three nodes. Every upload then timed out and began again.
- **Fix.** A timeout limits a node to one bulk upload, and each quick acknowledgement allows one more. No bulk batch is hedged until one is quick, or the backlog ends.
  A first version hedged none between two limited nodes. An independent tester (a model) showed that one outage then let a paused node delay an alert by 6 s.
  Keeping the share until the acknowledgement was rejected: a cluster that the cell refuses would then block the others.
- **Test.** `TestBacklogCrossesASlowLink`. `TestBulkBatchIsHedgedAgainAfterAnOutage` has the regression.
- **Cost.** A node that was paused takes few bulk batches at first.

## `Sender.Add` replaced a heartbeat's time and dropped its identity

**Found by** an independent tester (a model), by reading the code.

**Symptom.** A heartbeat that was delayed before it reached `Add` or `plimsoll send` looked new to the cell. One from another cluster of the same name was not refused. Either could keep a cluster `current`.

**Cause.** The sender kept only the cluster and the version, and built a new heartbeat.

**Fix.** It keeps the time and the identity, and sets the present time only if there is none.

**Test.** `TestSenderKeepsTimeAndIdentityOfAddedHeartbeat` in `client`, which fails without the fix.

**Cost.** None known.

## A snapshot for changed flags absorbed the next commit

**Found by** an independent tester (a model).

**Symptom.** An agent stopped just after an action. The next commit released a claim in use, and the agent started with another flag. That version was `safe`, with no lost window.

**Cause.** Such a snapshot takes the version after the last action. If that revision had an action of its own, the snapshot stood for it, and a snapshot is evaluated by fewer rules.

**Fix.** An agent whose permissions or own counters change first follows commits until a version is unused. One that stops does so for up to a second.
If there still is none, the successor compares the mapped state before and after that revision. If it differs, the revision becomes a lost window.
Sending that one action under the new mapping was rejected: the ledger still has the objects of the old one, so its verdict could be wrong.

**Test.** `TestSnapshotForChangedScopeHidesNoAction` and `TestChangedScopeWaitsForUnusedVersion` in `internal/source/agent`.

**Cost.** In the remaining case, two more loads of the cluster and perhaps a lost window. A stop takes up to a second longer.

## A snapshot hid breaches that an action reports

**Found by** an independent tester (a model), and a review of the documents (by a model).

**Symptom.** A snapshot that put a new tenant on a dedicated node was `safe` if any other tenant, even an excepted one, had been there.
So was a further hold on a conflicting device. A snapshot never violated `unallocated-claim`, `release-in-use` or `capacity-inflated`.

**Cause.** Snapshots had their own evaluation, which compared conditions by a part of their subject and left out three rules.

**Fix.** A snapshot violates a rule whenever an action with the same changes would, and still whenever a compared condition is new.
Feature version 1 keeps the former evaluation, so logs and exports of release 0.1.0 replay to their stored verdicts.
A snapshot cannot violate `cross-tenant-write`, because it does not say who wrote an object.

**Test.** `TestSnapshotReportsWhatItAddsToStandingCondition`, `TestSnapshotReportsInflation`, `TestSnapshotReportsReleaseInUse`, and the model tests.

**Cost.** A first snapshot with a pod whose claim is not live is now a violation instead of an activation. Speed: not measured.

## The client let a snapshot overtake its own earlier batches

- **Found by** an independent tester (a model).
- **Symptom.** With one node paused, `send` of two recordings exited 0, but 18,589 of 20,010 actions ended `unchecked`, and 19 of 20 violations never alerted.
- **Cause.** Batches travel concurrently. A snapshot that links to the chain applies at once, so the batches still under way fell into its lost window.
  The first action of a new epoch does the same to the old epoch.
- **Fix.** In `Send` and in a `Sender`, such an action starts a batch that waits for the earlier batches of its cluster.
  At first each part also waited for the previous one. An independent tester (a model) showed that 3,500 small parts then took 10.1 s instead of 0.7.
- **Test.** `TestSnapshotAndNewEpochWaitForEarlierBatches`, `TestPartsOfOneSnapshotShareBatches`.
- **Cost.** One round trip before a snapshot. Not measured.

## An old heartbeat made a silent cluster current

**Found by** an independent tester (a model).

**How it showed.** A paused or cut-off node committed a heartbeat up to a minute late, or TCP delivered one after a partition, and the cluster read `current` for 5 s. Heartbeats far below the end of the chain kept it `current` for good.

**Cause.** The status dated a heartbeat by its commit, and ignored its version.

**Fix.** The receiving node stamps it with the cell's time, and the status takes the earlier of that and the commit. The cluster ignores a heartbeat below an end that its chain had
at least 2 s before, and one whose `time` shows a transit 2 s longer than usual. Comparing `time` with the cell's clock directly was rejected: a source with a slow clock would never be `current`.
A heartbeat without `time` that is delayed before it reaches a node cannot be detected.

**Test.** `TestHeartbeatThatCommitsLateCountsFromItsArrival`, `TestHeartbeatBelowAnOldChainEndDoesNotCount`, `TestDelayedHeartbeatDoesNotCountWhateverTheSourceClock`.

**Cost.** One byte for each batch in the log, six with a heartbeat, and a further field in results.

**First attempt.** It sampled the chain's end only at heartbeats, as a tester (a model) found: `TestOldHeartbeatAfterBacklogDoesNotCount`.

## A low prev_version skipped versions silently

**Found by** an independent tester (a model).

**How it showed.** The chain ended at 3, and version 500 came with `prev_version` 0, Go's zero value. It was judged on the stale ledger, and versions 4 to 499 read `clear`.

**Cause.** An action linked if its `prev_version` was at most the end of the chain.

**Fix.** It links only if `prev_version` is that end, or no version lies between them. Otherwise it waits, is the source fault `stale-prev-version`, and the status asks for a
snapshot at once. Evaluating it and reporting a fault was rejected: its verdict would rest on a stale ledger, and one such line could move the chain beyond all real versions.
The replay of release 0.1.0's logs keeps the old rule.

**Test.** `TestPrevVersionBelowChainEndSkipsNoVersion`, and the model tests.

**Cost.** A source with sparse versions that never set `prev_version` must now set it. `source_faults` has a further kind.

## One stray version ended the checking of a cluster

**Found by** an independent tester (a model).

**How it showed.** After one action or heartbeat with version 900,000,000, the cluster read `unchecked` for good. A requested snapshot was dropped if it had the version of a waiting action.

**Cause.** The highest version never fell, and the second timeout made everything up to it a lost window. Progress below it restarted the timer. A version belonged to whatever came first.

**Fix.** A later heartbeat with a lower version retracts the stray one. The timer then runs through progress, and the timeouts forget the heartbeat, or give the action `unchecked`
without passing its version. Retention ignores such a verdict. A requested snapshot replaces the waiting action of its version.
Without a later heartbeat, only an action over 2^20 versions away counts as stray. A nearer one cannot be told from a gap, and costs the versions up to it.

**Test.** `TestStrayVersionDoesNotEndChecking`, `TestVerdictOfStrayActionExpiresNoLaterVerdict`, `TestRequestedSnapshotReplacesWaitingActionOfItsVersion`.

**Cost.** Further fields in the cluster file, and a further kind in `source_faults`.

**First attempt.** A tester (a model) found that it let a replaced action read `safe`, a delayed heartbeat retract real actions, a retracted snapshot apply, and the
snapshot after a retraction wait. See `TestDelayedHeartbeatRetractsNothing`, `TestRetractedSnapshotDoesNotApply` and `TestSnapshotAfterRetractionAppliesWhateverItsPrevVersion`.

## A superseded epoch read current

**Found by** an independent tester (a model).

**How it showed.** Actions of `c` that arrived after `c@2` had taken the ledger were `unchecked`, but the status said `current` with a `checked_version` above them.

**Cause.** The chain of such an epoch moves on without evaluating, and the status took its end as checked.

**Fix.** The chain's state counts those versions. The status leaves them out of `checked_version`, and has the reason `superseded`.

**Test.** `TestSupersededEpochIsNotCurrent`.

**Cost.** A further reason in the status, and a further field in results.

## A superseded epoch's window read `clear` above its checked version

**Found by** an independent tester (a model).

**How it showed.** After a later epoch had taken the ledger, action 100 linked to version 1 of the earlier one. The status had `checked_version` 1, but the window from 2 to 99 read `clear`.

**Cause.** The window query compared with the end of the chain, which still moves in a superseded epoch.

**Fix.** The query, the export and the status use one function for the checked version.

**Test.** `TestWindowAboveCheckedVersionOfSupersededEpochIsUnchecked` in `internal/engine/cluster`.

**Cost.** None.

## The parts of a transaction bypassed the memory limit

**Found by** an independent tester (a model).

**How it showed.** All 160 parts of a transaction of twice the limit were acknowledged. Its reservation then refused every other cluster.

**Cause.** The first part opened a gap, and each later one counted as filling it, which needs no memory.

**Fix.** That exemption ends once the waiting parts could add 8 MiB. The last tenth of the memory stays free for the other clusters.

**Test.** `TestPartsOfLargeTransactionNeedMemory`.

**Cost.** Not measured.

**First attempt.** It counted all waiting transactions, and so refused a small one that filled the gap, as a tester (a model) found. Only the transaction's own parts count.

## Writes just before the end of a custom kind's version were skipped

**Found by** a developer (a model), with an independent tester's (a model's) fuzzer of definitions.

**Symptom.** A definition stopped serving the version that the agent read. An over-commit two commits earlier alerted with the etcd source, but not with `--order-proof revisions`, and no window was lost.

**Cause.** On status 404 the agent took the kind as complete up to the definition's commit, although no watch had delivered its last events.

**Fix.** It derives those events from lists in a version that is served, as it does after a restart of the watch cache.

**Test.** `TestEventBeforeTheEndOfItsVersionIsDelivered` in `internal/source/kube/apiserver` fails without the fix. A [deleted definition](kubernetes-source.md#writes-just-before-the-deletion-of-their-definition-were-skipped) has no such version.

**Cost.** Those lists. Their objects have the form of the served version.

## The third of the heartbeats A, B, A was dropped

**Found by** an independent tester (a model), by reading the code.

**Symptom.** Heartbeat B stood until the next heartbeat, although its source had taken it back within 500 ms.

**Cause.** The leader took a heartbeat without a time for a copy if it equalled any of the last 500 ms.

**Fix.** It is a copy only of its epoch's newest heartbeat.

**Test.** `TestCopyFilterRemovesOnlyRecentIdenticalBatches` in `internal/cell/ingest`.

**Cost.** 8 KiB for each log that a node leads.

## A batch was dropped as a copy of another cluster's batch

**Found by** an independent tester (a model), whose load sent the same actions to every cluster during a failover.

**Symptom.** The target of two moves acknowledged batches of `a-1` that were in no log. That cluster had a gap, in 5 of 7 failovers of 15 clusters with names of mostly three bytes.

**Cause.** The copy filter incremented its seed after each entry of another kind, such as the end of a move. XXH3 combines a name of up to three bytes with the seed by XOR alone, so `a-1`
under one seed had the hash of `a-0` under the next. A batch that equalled a recent one of that cluster, at the same version and in the same log, counted as its copy.

**Fix.** The next seed is a hash of the previous one.

**Test.** `TestCopyFilterKeepsEqualBatchesOfSimilarlyNamedClusters` in `internal/cell/ingest`.

**Cost.** None.
