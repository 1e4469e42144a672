# Bugs of the Kubernetes source

## The agent exited when a node that had missed a move redirected it

- **Found by** an independent tester (a model).
- **Symptom.** After a move, the new cell lost its quorum, had a partitioned node, or was restored. The agent and its standby exited with "307 Temporary Redirect".
- **Cause.** Such a node redirects to the former owner, which redirects back. The agent took the last redirect for a permanent error. At its start it also took one for a cell without own counters.
- **Fix.** Both calls are retried after a redirect, as while the cell is unavailable.
- **Tests.** `TestRedirectBetweenCellsIsRetried`, `TestRedirectIsNotTakenForAnEmptyListOfCounters`.
- **Cost.** None.

## Commits that no agent can map are lost

**Found by** a model that listed the documented limits, and an independent tester (a model). The [hot standby](../hot-standby.md) fixes the second trigger, and the first while one agent survives.

| Trigger | Why the commits are lost |
|---|---|
| The agent dies during an outage of the cell that is longer than the store's history | They were only in its memory. |
| The release, the permissions or the own counters change between two agents, and the first was killed or the very next revision has an action | Only the former mapping fits the ledger's objects, and the successor does not have it. |

Both give a lost window: it reads `unchecked`, opens an incident, and a snapshot then finds the violations that still hold. No such action was acknowledged.

**Why the first has no fix in this design.** After the compaction, a commit can exist in the store, the cell or the agent. The store has discarded it, the cell is unavailable, and the agent's memory is gone.
The agent only reads its cluster, so it can neither delay the compaction nor store anything there. That leaves a disk of its own, which the agent does not have, and which a standby on another node could not read.

**Attempts at the second.** Sending the next action under the new mapping [was rejected](ingest.md#a-snapshot-for-changed-flags-absorbed-the-next-commit), because its verdict could be wrong.
Storing the mapping's inputs in the lease [works for flags](#a-restart-with-other-flags-lost-a-window). It cannot give a successor the former release's code or a revoked permission, and own counters can exceed the lease.

**Test.** The expected failures `TestOpenBugs` in `internal/source/agent`.

## After a restore of etcd, the agent can miss the API server's restart

**Found by** an independent tester (a model), as the remainder of [an earlier fix](#the-agent-stayed-stopped-after-a-restore-of-etcd). Open.

**Symptom.** The stale API server had started after the backup. It is restarted, and the store passes the stale revision before the agent reconnects. The agent stays stopped, and the cluster reads `unchecked`, until the agent is restarted.

**Cause.** The proof of a restart is that the caches have lost their history from before the restore. This server never had it.

**Rejected fix.** A cache never regains history, so an earlier start of its history than at the detection shows another process. But that can be a second stale API server behind the same address, which is what the agent reaches
while the servers are restarted one by one. It would then load the abandoned history and read `current`. Waiting is the smaller fault. The agent's permissions show no identity of the process that answers.

**Test.** The expected failure `TestOpenBugRestartIsMissed` in `internal/source/kube/apiserver`.

**Later.** The agent now compares the first cached event after the restore with etcd. A stale cache has skipped all of etcd's events up to its revision, and has every abandoned one since its start, so either an event of etcd or a missing abandoned one shows a new cache. A second stale server shows neither. Without any such event the agent still waits (`TestOpenBugRestartWithoutEventsIsMissed`). The tests are `TestCacheThatStartedBeforeTheStaleRevisionIsJudgedByItsEvents` and `TestAPIServerThatOutlivesARestoreIsRefusedUntilItRestarts`.

## The agent stayed stopped after a restore of etcd

**Found by** an independent tester (a model), on a real API server.

**Symptom.** etcd was restored, and the API server restarted as the agent asked. If the store passed the stale revision before the agent reconnected, the agent never resumed.

**Cause.** A cache counted as new only if it was below the stale revision or had no history before it. One that starts below that revision and passes it is neither.

**Fix.** At the detection, the agent finds etcd's revision by a binary search with exact lists. No later cache has history before that revision.
If the stale caches do, the loss of that history proves the restart. Without that condition, a stale cache that started after the backup would pass as new.

**Remaining.** If the stale API server started after the backup, the former test applies, and the agent may need a restart. The cluster reads `unchecked` meanwhile.

**Test.** `TestRebuiltCacheIsAcceptedAfterItPassesStaleRevision` and `TestStaleCacheThatStartedAfterBackupStaysRefused` in `internal/source/kube/apiserver`.

**Cost.** At each detection, one read for each bit of the revision and up to two watches. Not measured.

## The audit stream missed one write and paged for two harmless requests

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A restarted agent discarded a write across tenants if the namespace had been annotated since. | It dated the ownership from the newest entry of `managedFields`, whatever that entry owned. | Only the managers of the tenant label count, if it has any. |
| A service account that a pattern gave a second tenant paged for a write into its own namespace. | A matching pattern replaced the namespace's tenant. | It belongs to both. |
| A dry-run eviction paged. | Its option is in the body, which was neither logged nor read. | The policy logs the body of an eviction, and the agent reads it. |

**Test.** `writes_test.go` in `internal/source/kube/audit`.

**Cost.** The audit policy has one more rule, and logs each eviction's request.

## A write across tenants was lost when its API server stopped

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The API server got SIGTERM just after the write, and flushed its event. The agent refused the batch until the server gave up, and nothing paged.

**Cause.** The agent reads a suspected write's namespaces again, because its watch can lag. If that failed, it kept nothing of the batch.

**Fix.** It keeps such events, and decides them when the API server returns, before it next says that the stream delivers.

**Test.** `TestWritesThatAStoppingAPIServerFlushesAreCheckedAtItsReturn` in `internal/source/kube/audit` fails without the fix.

**Cost.** Memory for up to 10,000 events without their bodies.

**Still open,** found by another tester (a model), with the expected failure `TestOpenBugCellLearnsNothingWhileAWriteIsHeld`. No fix was built: a report has no field for an undecided write.

- While a write is held, the stream reads as stopped, even if another API server delivers. That is new with this fix, and stays, because writes are not checked then.
- If the agent restarts within 80 s, the write is lost without a note.

**A failed attempt** continued the reports of liveness while a write was held. A third tester (a model) showed that `status --exit-code` was then 0 with a write unchecked for 140 s. It was undone.

What remained is taken up in [outages-outside-the-log.md](../outages-outside-the-log.md).

## A write across tenants was lost in an outage of the cell

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The cell was down for 102 s. A write across tenants at the start never paged, and the coverage showed no outage.

**Cause.** The agent kept nothing of a batch that it refused. The API server gives up after about 80 s, and the cell notes an outage only after 120 s.

**Fix.** The agent keeps such writes, and sends them before it next says that the stream delivers. It still refuses their batch, so that the API server's retries outlast an agent's death.

**Test.** `TestWriteThatTheAPIServerStopsRetryingIsSentAfterAnOutage` in `internal/source/kube/audit` fails without the fix.

**Cost.** Memory for up to 10,000 writes.

**A remainder,** found by a developer (a model): in an outage of 80 to 120 s, a write was still lost without a note if the agent died too.
The cell now notes every interval of over 80 s between two reports. The API server's default backoff gives up after 81.25 s at the earliest.
`TestInterruptionBeyondTheAPIServersRetriesIsAnAuditOutage` in `internal/alerting/incident` fails without that. It costs the optional field `retry_period` in the command,
and [the exit code 4](#an-outage-of-the-cell-reads-as-an-outage-of-the-audit-stream-open) after such an interval.

## An outage of the cell reads as an outage of the audit stream (open)

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The cell was down for 130 s. The agent kept and delivered every write, but `status --exit-code` exited with 4 for a day.

**Cause.** The cell notes an outage whenever two reports of the stream are over 80 s apart. Reports come every 20 to 50 s, so about half a minute without the cell or the agent can suffice.

**Why there is no safe fix.** Two designs were considered, and neither was built. If the agent states that it has received throughout, that hides the writes of a second replica that died.
If the cell waits for that statement from every replica that it knows, it still hides those of one that started and died during the outage. Such a replica leaves no trace:
the cell was down, and agents write nothing to Kubernetes. So the cell gets the same reports with and without a loss, and it keeps the note that writers *may* be unknown.

**Test.** The expected failure `TestOpenBugOutageOfTheCellIsAnAuditOutage` in `internal/alerting/incident`.

What remained is taken up in [outages-outside-the-log.md](../outages-outside-the-log.md).

## A restart with other flags lost a window

**Found by** an independent tester (a model), on a real API server.

**Symptom.** An agent stopped just after an action, the next commit released a claim in use, and the agent started with `--pod-cidr`. That version was in a lost window, and never alerted.
After a kill, every change of the flags lost all versions up to the new agent's start.

**Cause.** Other flags need a snapshot, which needs a version that no action has and that no request in flight can have. The successor could not reach one, because it knew only a hash of the former flags.

**Fix.** The lease's cursor stores the flags. If they reproduce the stored fingerprint, the successor continues the chain with them, as an unchanged agent would.
It sends its snapshot at the first unused version that no predecessor can still overtake.

**Remaining.** A successor cannot reproduce the mapping of another release, of other permissions or of other own counters. [That can still lose a window](#commits-that-no-agent-can-map-are-lost).

**Test.** `TestChangedFlagsKeepVerdictOfNextCommit` and `TestChangedFlagsAfterCrashLoseNoVersion` in `internal/source/agent` fail without the fix, and the tester's script now passes.
Two tests of the lost window now change the API server's version instead of a flag. `TestCrashAfterUnacknowledgedSnapshotCausesNoConflict` leaves a version unused, so that its agent still fails in the snapshot.

**Cost.** Up to 1 KiB more in each renewal of the lease, about 250 bytes with the default flags. One more load of the cluster at such a restart, and the former flags judge the commits until then.

## After a change of a schema's default, the API server source kept the wrong limit

**Found by** an independent tester (a model), on a real API server.

**Symptom.** With `--order-proof revisions`, 9 of 28 changes gave a false or a missed alert. With either proof, an agent that lagged across two changes missed an over-commit.

**Cause.** The agent listed the kind at once, and the API server filled in the default of whichever schema it had loaded: the former one, or a later one.

**Fix.** The server loads a schema together with a new watch cache. So the agent waits until a watch from before the commit is refused, and then lists.
It then reads the newest definition. If that has other defaults, and the mapping depends on a value that equals one of them, it records a lost window.

Recovering the stored value was rejected: `managedFields` have no owner for a default that server-side apply has stored, so a stored limit would be replaced.

The same check follows every load at a past revision, and precedes each event that a backfill has listed. An earlier version omitted both, so an agent that resumed or lagged used the later default until the definition's commit.
The lost window is the only honest answer, because the information does not exist in the API: an object that stores the new default and one that stores nothing are served alike at every revision, and had different limits.

**Remaining.** The wait proves nothing about another API server behind the same address.

**Test.** The tests in `internal/source/kube/defaults_test.go` fail without the fix. In the tester's script all sources now agree on 20 changes. Its paused variant gives lost windows instead of wrong verdicts.

**Cost.** That lost window, also where the value was in fact stored. Each load, and each batch of a backfill, reads the definitions of its custom kinds again. Each change of defaults needs one more list, and a watch every 0.3 s until the schema is loaded.

## A lost permission raised false and repeated alerts

**Found by** an independent tester (a model), on a real API server.

| Symptom | Cause | Fix |
|---|---|---|
| While claims were unreadable, a deleted claim paged as `dedicated-resource` and `namespace-takeover`. | The ledger keeps claims through a gap. A gap names whole rules, and naming these would stop their checks of nodes and pods in every cluster without DRA. | If a gap names `device-conflict` and `unknown-device`, pools and namespaces without pods raise no such alert. What still holds at its end is activated. |
| While slices were unreadable, an allocation that fitted paged as `counter-overcommit`, and as `capacity-inflated` afterwards. | It was charged against the stale inventory. | The same, and the agent states no claim until it can read the slices. |
| After a gap of policies or claims, a standing `network-unprotected` or `release-in-use` alerted again. | The agent restated each pod as closed and without claims, so the next snapshot changed it back. | During such a gap a pod stays open, and keeps its claims. |

**Failed attempts.** Muting, in the snapshot that ends a gap, each condition that was reported before it fixed only `network-unprotected`, and hid pods that became unprotected meanwhile.
Holding back a takeover only at its action was refuted by the model test: the review after a restart activated it. The condition now stores `device-conflict` as the rule that decides its report.

**Remaining.** [Named counters](#a-named-counter-alerts-again-after-a-lost-permission) still alert again.

**Test.** `TestScripts/permissions` in `internal/source/kube/adapters`: seven of its ten scripts fail without the fix. The model has the same rules, and its generator draws such gaps.
Three of the tester's four scripts pass. The fourth waits for a verdict of the allocation during the gap, which no longer is an action.

**Cost.** A real violation by a claim during either gap is reported only at its end. Own rules and fleet limits see no new claim while slices are unreadable. Speed was not measured.

## A coverage gap erased frozen charges

**Found by** an independent tester (a model).

**Symptom.** A device was charged 60Gi and then republished at 10Gi. The agent lost its permission to list claims, and regained it.
A further claim of 60Gi on the 80Gi counter was then `safe`.

**Cause.** The snapshot that stated the gap listed no claim, so the ledger released all of them. The next snapshot charged them at the lowered cost.

**Fix.** A snapshot releases no claim if its gaps name `counter-overcommit`, or name `device-conflict` while it lists no claim.
A gap names only rules, and these are what sources state for unreadable claims. The second case is narrow because
a stale claim could otherwise raise a false `counter-overcommit`.
The same mistake erased the history of a volume, and made role bindings, policies and quotas alert again when their gap ended. Those stay too.
A first version kept the holders of a family that the snapshot partly listed. An independent tester (a model) showed that a deleted pod then stayed charged.

**Test.** `TestCoverageGapKeepsFrozenCharges`, `TestCoverageGapKeepsObjectsOfItsRule`, `TestCoverageGapDoesNotEraseVolume`. The generator of the model tests now draws such snapshots.

**Cost.** A claim that is released during the gap counts until the next complete snapshot, also for the rules on its namespace and pool. Speed: not measured.

## A named counter alerts again after a lost permission

**Found by** an independent tester (a model), on a real API server. Open.

**Symptom.** A quota or a queue is exceeded, which alerts. The agent loses and regains its permission for one kind that charges it, such as PersistentVolumeClaims or PodGroups. The same excess alerts again.

**Cause.** The snapshot that states the gap omits the holders of that kind, so the ledger removes them, and the next snapshot adds them as new charges.
A gap names only rules, so the ledger cannot tell a hidden holder from a deleted one.

**Attempts.**

- Keeping every unlisted holder of a partly listed family was built, and [removed again](#a-coverage-gap-erased-frozen-charges): a deleted pod stayed charged.
- Muting conditions that were reported before the gap was built, and did not fix the quota: that gap names no rule, so its condition clears.
- Naming `quota-exceeded` in that gap would stop the check of pods, which turns a repeated alert into missed ones.
- Taking all charges of the snapshot that ends a gap as `existing` was built. It removed the queue's second alert, but made an excess that began during the gap `safe`.

A fix needs a gap that names the holders which it hides, which changes the encodings of actions and checkpoints.

**Test.** The expected failures `test/knownbugs/testdata/agent/volume_claim_gap_repeats_quota_exceeded.py`, and "exceeded queue alerts once across a gap of PodGroups" in `internal/source/kube/adapters/testdata/open-bugs.txt`.

## The defaults of a custom resource's schema were not read

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A definition gained a field with a default, from which an own counter took its limit. Three pods then took two seats.
That was `safe` with the etcd source, and with an API server source that ran during the change. Only one that attached later alerted.

**Cause.** The API server applies defaults when it reads an object, so etcd lacks them, and no event shows the change. A restarted agent loaded the defaulted limit and took it as already sent.

**Fix.** The agent applies the defaults of the definition at each revision itself. A commit that changes them reloads the kind.
It sends the dependent bodies even if they look unchanged, because the API server also applies its present defaults to a list of an earlier revision.

An independent tester (a model) showed that a first version gave an object that is stored as v1 the defaults of v2, in which the API server served it. That source now adds defaults only if all versions agree.

**Limit.** An API server source that resumes from before such a commit [can lose a window](#after-a-change-of-a-schemas-default-the-api-server-source-kept-the-wrong-limit).

**Test.** `TestDefaultThatDefinitionGainsIsApplied` in `internal/source/agent`, the tests in `internal/source/kube/commit`, and the tester's script.

**Cost.** A new mapping version, one copy of each custom object whose schema has defaults, and one list of the kind when they change. Speed was not measured.

## Writes just before the deletion of their definition were skipped

**Found by** a developer (a model), and reproduced on a real API server.

**Symptom.** A Reservation over-committed a card, and its definition was deleted. There was neither an alert nor a lost window.

| Trigger | Cause | Fix |
|---|---|---|
| Another definition was deleted just before, as in an uninstallation | That restarted the watches, and discarded what they had delivered. The new watch got status 404. | The delivered events of custom kinds outlast the restart, so the write alerts. |
| The agent was paused | On status 404 it took the kind as complete up to the deletion. | That is a lost window, unless a watch was open then or every revision in between is another kind's. |

An independent tester (a model) found the second case for a definition that serves no version which the agent reads. The same fix covers it.

**Tests.** `TestDeliveredEventOutlastsTheDeletionOfAnotherDefinition` in `internal/source/kube`, and `TestUnwatchedDeletionOfDefinitionLosesHistory` in its `apiserver`. Both fail without their fix.

**Cost.** That lost window includes the commits of all other kinds during the pause. A tester (a model) showed that their violations, which used to alert, are then lost even if the
definition never had an object. The agent cannot know that. The fix stays, because checking those commits would let an unread violation among them read `clear`.

**Still open.** A watch counts as open for its 3 s, and the API server keeps it for a second after the deletion. If it is cut off, or lags by more, its events are still skipped.
Only a bookmark would prove otherwise, and one is not due within that second. Requiring it would lose a window at ordinary uninstallations.
The expected failure is `TestOpenBugEventBeforeTheDeletionOfItsDefinitionIsSkipped`.

**Later.** Both the lost window and the skipped events are now [a coverage gap](../failed-custom-kinds.md). The tests of `apiserver` that are named here gave way to `TestDeletionOfDefinitionNeedsAWatchThatLastsUntilItsEnd`.

## An audit event that the API server drops is not noticed

**Found by** the developers (models), who listed it as a limit. Open.

**Symptom.** The API server drops an event, because its buffer is full or its retries have ended. A write across tenants in that event opens no incident, and the coverage says that the stream delivers.

**Why there is no fix.** An event has a random ID and no sequence number, so the stream with a dropped write equals the stream of a cluster in which that write never happened.
The commits cannot fill the hole: they name no user, and the agent follows few kinds and never Secrets. Only the API server knows, in its metric `apiserver_audit_error_total`,
which names no event and which the agent cannot read from each server behind one address. No verdict depends on this stream.

**Test.** The expected failure `TestOpenBugDroppedEventIsNotNoticed` in `internal/source/kube/audit`.

What remained is taken up in [outages-outside-the-log.md](../outages-outside-the-log.md).

## Switching a rule on during its coverage gap gave no warning until the next action

**Found by** an independent tester (a model).

**How it showed.** `findings` printed only "No findings.", and `status --exit-code` exited with 0.

**Cause.** A loss of coverage began only at an action, and the status showed only windows with a checked version.

**Fix.** The configuration opens the window at the next version. The status has `coverage_lost` while it is open, and both commands read that.

**Test.** `TestRuleThatIsSwitchedOnDuringItsGapIsALossOfCoverage`.

**Cost.** The status has a further field. A window that has a version still ends only at an action. A first version kept an empty one open too after the rule was switched off again, which a tester found.

**A bug of that repair,** found by an independent tester (a model): after a rule was switched on and off, a real loss at the next version did not page. An empty window
no longer counts as reported (`TestLossAtTheVersionOfAnEmptyWindowPages`).

## The etcd source read another cluster, omitted defaults and accepted unsound versions

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| With two clusters in one etcd and no `--etcd-prefix`, the agent checked the wrong one, and its own read `current`. | It verified only that some `kube-system` existed under the prefix. | It compares that namespace's UID with the API server's, and exits. |
| A namespace from before Kubernetes 1.21 matched no selector on its name, and a Node with an empty `allocatable` raised a false `node-overcommit`. | The API server applies those defaults on reading. | The source applies them too. |
| A deletion at the revision of a compaction was omitted without an error. | Two bugs of etcd. The tester saw the first up to 3.5.15, and etcd's changelog has the second fixed in 3.4.36 and 3.5.18. | Older versions are refused. |

**Test.** `TestPrefixOfAnotherClusterIsRefused`, `TestDecodeObjectAppliesDefaultsOfAPIServer` and `TestVerifyVersionRefusesUnsoundProgressNotifications` in `internal/source/kube/etcd`.
The last one now expects the refusal of 3.4.31 to 3.4.35 and 3.5.13 to 3.5.17.

**Cost.** The etcd source exits on those versions, which release 0.1.0 accepted.

## One large definition made every checkpoint unloadable

**Found by** an independent tester (a model).

**Symptom.** A `put_quota` of just under 4 MiB as JSON was acknowledged. Checkpoints and backups succeeded, and after a restart no node could load them.

**Cause.** A checkpoint stores definitions in binary form, which can be larger than JSON. Loading parsed them with the size limit for input.

**Fix.** Stored definitions are parsed without that limit. The limit of a chunk still bounds them.

**Test.** `TestCheckpointLoadsDefinitionWhoseBinaryFormExceedsLineLimit`.

**Cost.** None in format. Speed: not measured.

## An agent that starts long after a restore of etcd trusts a stale cache

**Found by** an independent tester (a model), as the remainder of [an earlier fix](restores.md#a-restore-of-etcd-under-a-running-api-server-read-current). Open.

**Symptom.** etcd is restored, and the API server keeps running. An agent starts after etcd has passed the cache's revision and each affected kind was written again. It loads objects of the abandoned history, and lacks commits that the cache skipped.

**Cause.** The agent compares only the newest object of each kind with etcd's, and that is a later write which both have.

**Why there is no fix through the API server.** A client cannot ask for etcd's list. In `k8s.io/apiserver` 0.37.2, `Cacher.ShouldDelegateExactRV` and `ShouldDelegateContinue` pass a list to etcd
only if it has a single name, or the cache has no snapshot of that revision. Reading every cached object by name would take one request for each, at each load, and still not find an object that the cache lacks.

**Extent.** By that source, exact lists come from the cache only with `ListFromCacheSnapshot`, the default from 1.34. The same release compares each cache with etcd every five minutes, and stops using its snapshots after a mismatch.
That bound was read, not measured. The etcd source does not use the cache.

**Test.** The expected failure `TestOpenBugStaleCacheIsTrustedAfterNewerWrite` in `internal/source/kube/apiserver`.

**Later.** Each load now compares a sample of every age, which is all of a kind with up to 32 objects. A cache that only lacks objects, or whose abandoned ones the sample misses, is still trusted. The expected failure is now `TestOpenBugStaleCacheThatOnlyLacksObjectsIsTrusted`.

## After a loss of coverage the commands read as all-clear

**Found by** an independent tester (a model).

**How it showed.** The agent lost its permission for claims while a conflict stood. `status --exit-code` went from 1 to 0, and `findings` printed only "No findings."

**Cause.** The status lacked the windows without coverage, which only window queries read.

**Fix.** The status lists `uncovered_windows`. They give exit code 4, and `findings` warns while the loss lasts.

**Test.** `TestCommandsReportALossOfCoverage`.

**Cost.** One field in the status. Exit code 4 stays until the window expires.

## A window under lost coverage read clear

**Found by** a review of the documents (by a model).

**How it showed.** An agent lost its permission for NetworkPolicies. A policy that admitted every tenant came and went meanwhile, and its window read `clear` for good.

**Cause.** Coverage was only current state.

**Fix.** Each epoch records the versions at which a gap names a rule that it had covered before, and window queries read them as `unchecked`. A rule that was never covered, or is `off`, does not count: no window of a cluster without the audit stream would be `clear`.

**Test.** `TestWindowUnderLostCoverageIsUnchecked`.

**Cost.** Further fields in results, cluster files and the verdict store.

**First attempt.** A new epoch, or switching the rule off and on, hid the loss, as a tester (a model) found: `TestLostCoverageOutlastsModeOffAndNewEpoch`.

## After a lost permission, a violation's window read `clear`

**Found by** an independent tester (a model).

**How it showed.** The agent lost its permission for PersistentVolumeClaims. The incident of an exceeded storage quota resolved as `cleared`, the window of a further
violation read `clear`, and `status --exit-code` was 0.

**Cause.** The cell notices a loss of coverage by the rules that a gap names, and naming a rule switched it off in the whole cluster. So the adapters that supply only
a part of a rule's objects named none: storage, device and Capsule's quotas, KAI's priorities, Koordinator's and NVIDIA's devices, and own counters.
The gap of CustomResourceDefinitions also omitted the rules of the custom kinds.

**Fix.** Such a gap names `RULE/KIND`. The rule stays on, the windows are `unchecked`, `window-lost` opens, and the rule's incidents stay open while the loss lasts.
The gap of the definitions has the rules of every custom kind. Naming the whole rule was rejected: a missing permission for Koordinator's devices would have hidden every
over-commit of a DRA pool.

**Tests.** `TestGapOfEveryCheckedKindNamesARule`, `TestGapOfDefinitionsNamesTheRulesOfCustomKinds`, `TestPartialGapIsALossOnlyIfItsPartWasCovered`,
`TestPartialGapKeepsIncidentOpenOnlyDuringALoss`.

**Cost.** A new form of name in a gap's `rules`, and the field `is_coverage_lost` in the incidents' state. An agent that already lacked such a permission reports the loss
when it is upgraded. Without Koordinator's kinds, `unknown-device` is off, because each new pod on a Koordinator card would break it.
The unread objects leave the ledger, so a violation that outlasts the gap alerts again at its end.

**Two regressions,** found by another tester (a model):

- Unreadable definitions switched `unknown-device` off for DRA claims too. It now stays on, and Koordinator's pods are not charged (`TestGapOfDefinitionsNamesTheRulesOfCustomKinds`).
- Gaining the permission for definitions, but not for a custom kind, read as a loss. That kind's scope is now a part of the definitions' (`TestPartialGapWithinAScopeThatWasNeverCoveredIsNoLoss`).

**A bug of that repair,** found by an independent tester (a model): an agent that lost its permission for the definitions dropped all of Koordinator's charges, missed an
over-commit, and repeated another. Omitting only the charges on nodes without a Device failed on a real API server, where the Devices are unread too. The agent now omits
none (`cards.txt` of `TestScripts`).

**Still open:**

- Without that permission, a Koordinator pod on a card that was never read is a false `unknown-device` (`open-bugs.txt`).
  An attempt defined each charged card without limits during the gap. That removed the warning, but replaced the limits that the ledger had kept, and failed the script of `cards.txt`.
  The agent does not know which cards the ledger has.
- A card that failed under its holder before such a gap raises an `unknown-device` at its end.
- Gaining that permission, but not the one for Devices, widens the gap of `unknown-device` and opens `window-lost`.
  That loss is real: the rule is then off for DRA claims too. Keeping it on would raise the false warning above.

## A node without its cell flags acknowledged another cell's actions

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** One node restarted without `--cell-map` and `--cell`. It acknowledged a violation of another cell's cluster, which never alerted.

**Cause.** Such a node refused actions only once the cell's copy of the directory had a record of some cluster. It gave no warning, and left the
clusters that had moved in out of its status.

**Fix.** Any stored layout or confirmation makes it refuse actions and queries about a cluster. Its status names the flags, and lists the clusters of
the stored cell name.

Another tester (a model) then found that such a node acknowledged `config apply --fleet`, which no cell kept. It refuses that too
(`TestNodeWithoutCellFlagsRefusesConfiguration`).

**Tests.** `TestNodeWithoutCellFlagsAcknowledgesNothingAndSaysSo`.

**Cost.** A cell that has been part of a fleet always needs its flags.

## One paused etcd follower stops the etcd source for about 35 s

**Found by** an independent tester (a model).

**How it shows.** `--etcd-endpoints` lists three members, and one freezes. The agent and then its standby release the lease. The status is `unchecked`, and nothing is lost.

**Cause.** Reads and watches go round robin, and the keep-alive drops a member only after 15 s. `Connect` reads once for each kind, and so always meets the frozen member.
The standby's idle connection takes as long again.

**Fix.** None was tried.

**Test.** `paused_etcd_follower_stalls_etcd_source.py` is the expected failure.

**Later.** Fixed by [using one member at a time](../etcd-members.md). `TestEtcdSourceContinuesWhileOneMemberIsFrozen` replaces the script.

## After `recover` lost the start of a coverage gap, every later window read `unchecked`

**Found by** an independent tester (a model).

**How it showed.** The cluster was `current` without a gap, and its `window-lost` incident stayed open.

**Cause.** The correction had no uncovered windows, and an outcome without any leaves the published ones as they are.

**Fix.** Such a correction ends the published windows with the disputed one.

**Test.** `TestForcedRecoveryEndsACoverageGapThatItLoses`.

**Cost.** None.

## A standby's first alert is late

**Found by** a model that listed the documented limits. Fixed by the [hot standby](../hot-standby.md).

**Symptom.** The active agent is killed. A violation just afterwards alerts after about 7 s. Nothing is lost, and the cluster reads `unchecked` until the standby has caught up.

**Cause.** A standby waits for five polls without a renewal, one second apart, and then loads the cluster.

That wait must exceed the 3 s for which a holder may send after a renewal, and the renewal interval. Shorter times multiply the entries of the control log, and let a pause or an election in the cell move the lease.
The former holder then discards its buffer. The load of a large cluster would exceed 3 s even without any wait, unless each standby followed the cluster too.

**Attempt.** With one poll instead of five, five other tests of the agent failed, among them `TestCellOutageOf20MinutesLosesNothing` and `TestAgentThatMissedTakeoverCannotSend`.

**Test.** `TestStandbyTakesOverFromMemory` in `internal/source/agent`.

## A summary of standing findings resolved after a coverage gap, or did not open for a warning's rule

**Found by** a developer (a model) who read the code, and by an independent tester (a model) for the second case.

**How it showed.**

1. An `existing-conditions` incident that a change from `record` to `page` had opened resolved as `cleared` after a later coverage gap, although its findings stood.
2. `capacity-shrunk` went from `record` to `page`, and nothing opened for the critical over-commit that it had left.

**Cause.** Such an incident follows the finding counts, and a gap removes its rules from them. A change of mode was judged by the severity of the changed rule, and not by that of its findings.

**Fix.** Counts that a gap hides end no member of an incident. A rule that shares a condition enables the rule of that condition.

**Test.** `uncovered_findings_test.go` in `internal/alerting/incident`.

**Cost.** The tracker has only counts, so in case 2 it pages every finding of the rule that has no critical incident, whichever rule left it.

## Two isolation breaches had neither a rule nor a coverage gap

**Found by** an independent tester (a model).

**How it showed.** A RoleBinding made a tenant's service account `cluster-admin` of `kube-system`, and a pod mounted another tenant's NFS export inline. Both were `safe`, and nothing said that they are not checked.

**Cause.** `foreign-role-binding` applies only in a tenant's namespace, and `volume-conflict` only to PersistentVolumes.

**Fix.** Every Kubernetes cluster has a coverage gap that names both, and the docs list it.

**Still open.** The breaches are not detected. Each needs a new check, and no code was tried:

- `foreign-role-binding` compares a binding's subjects with its namespace's owner, and a system namespace has none. Treating it as owned would page for every harmless binding there, such as one to `extension-apiserver-authentication-reader`. Telling those apart needs the permissions of the bound role, which `put_role_binding` names only for display, and a new definition of what escalates within one namespace.
- `volume-conflict` remembers a volume's tenants until it is erased, which a PersistentVolume's reclaim policy shows. An inline mount has no such event, so an export that is cleaned and given to another tenant would conflict falsely. Pods would have to become holders of volumes, with their own rule for erasure.

**Test.** "coverage names the breaches that no rule checks" in the adapters' `isolation.txt`. Their `open-bugs.txt` has an expected failure for each breach.

**Cost.** One more coverage gap in each cluster.
