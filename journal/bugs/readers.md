# Bugs of the commands, the console and the feed

## In check, the first of two duplicates decided whether an exception applies

**Found by** an independent tester (a model).

**How it showed.** Two copies of an action differed only in `time`, on each side of an exception's expiry. The order of the lines decided the verdict.

**Cause.** The chain keeps the first copy, and `check` [expires exceptions by its `time`](#check-expired-exceptions-by-the-time-of-the-run).

**Fix.** With exceptions, `check` keeps a bitmap of the versions in each period between two expiries. If a version is in two, it makes its second pass, in which
the latest period applies. So a copy cannot hide a violation.

**Test.** `TestLatestCopyDecidesWhetherAnExceptionApplies`.

**Cost.** With exceptions, a map update for each action, and a map entry for each range of 64 versions. Speed was not measured.

## check exited 0 for input that nobody had checked

**Found by** an independent tester (a model).

**How it showed.** A recording with two different actions of one version exited 0, or 1 with the lines swapped. An export of a range with a gap, a lost window or a source fault checked clean, while `/v1/window` read `unchecked`.

**Cause.** `IsComplete` ignored source faults. An export lowered its end to the last verdict, and recorded neither lost windows nor faults.

**Fix.** A source fault makes the report incomplete. An export asks the same window query as the API, and records a result of `unchecked`; `check` prints that and exits 3.

**Test.** `TestRecordingWithConflictingDuplicateIsIncomplete`, `TestExportRecordsThatItsWindowIsUnchecked`.

**Cost.** A further record in the export format.

## check expired exceptions by the time of the run

**Found by** a review of the documented limits (a model).

**How it showed.** A recording that was checked after an exception had expired showed violations that the cell had excepted. Checked before the expiry, it
hid later ones.

**Cause.** All input had one time, that of the run.

**Fix.** Each action is evaluated at its own `time`, or at that of the preceding action in version order. The clock between the steps precedes every
expiry, so the bounds of the batches decide nothing.

**Test.** `TestExceptionsExpireByTheTimeOfEachAction`.

**Cost.** A recording has the commit time, and the cell uses the time of arrival, so the two can differ for an action that was in transit at an expiry. Only an
export has the cell's times. Actions before the first `time` of their cluster still have the time of the run, because they have no other.

## The console was green for a cluster with an uncovered window

**Found by** an independent tester (a model).

**How it showed.** A source lost the coverage of a rule and regained it. `status --exit-code` gave 4, but the banner was green, and the bar showed every version as checked.

**Cause.** The console did not read `uncovered_windows`. It also ignored `has_audit_outage`, which gives the same exit code.

**Fix.** Both make a cluster violet, and the banner and the tile name them. The bar draws an uncovered window as lost.

**Tests.** `TestClusterWithUncheckedHistoryIsNotGreen` and `TestVersionBarShowsEachRangeOnce`.

**Cost.** None.

## The console misreported moved and retired clusters

Found by an independent tester (a model).

**Symptom.** In 0.1.0 the page of another cell's cluster, of a new epoch and of a retired cluster was green. The rewrite had ended that, but it did not
name the owning cell, listed the findings of a retired cluster as "None", and answered the alert link of a moved incident with "not found".

**Cause.** A script cannot read the body of a redirect. Retired clusters are left out of the counts. The alert page searched only its own cell.

**Fix.** Views answer 421 with the owner's name. An empty list says that the cluster is retired. The alert page asks the other cells, with the reader's token.

**Tests.** `TestConsoleViewsOfMovedCluster`, `TestRetiredClusterHasNoEmptyListOfFindings`.

**Cost.** Each refresh of the page of an alert that the cell lacks sends one request to every cell. Not measured.

## The plot blamed the wrong tenant, and the version bar hid ranges

Found by an independent tester (a model).

**Symptom.** If the violator was not among the five largest holders, the stack crossed the limit at a safe version, under another tenant.
A gap hid a lost window just before it, a silent cluster's last checked version was painted as unchecked, and an empty cluster had "Versions 1 to 0".

**Cause.** Unlisted charges were dated at version 0. Segments were widened to a minimum and drawn over each other.

**Fix.** Unlisted charges appear at the alert's version, the only one at which they are known. The bar is a partition of the versions, laid out side by side.

**Tests.** `TestPlotCrossesLimitAtVersionOfUnlistedViolator`, `TestVersionBarShowsEachRangeOnce`.

**Cost.** Columns before the alert are a lower bound, as the caption says. Speed was not measured.

## `export --to` beyond the last known version succeeded

**Found by** an independent tester (a model).

**How it showed.** The file ended earlier without a notice, and `check` exited with 0 for a window that the cell calls `unchecked`.

**Cause.** The window was cut to the known versions.

**Fix.** Such a request gets 404 with the last known version.

**Test.** `TestExportBeyondTheLastKnownVersionIsRefused`.

**Cost.** A script that passes a large `--to` must omit it.

## export without --from failed after a move or an expiry

**Found by** an independent tester (a model).

**How it showed.** The command failed with 404 after a move and with 410 after verdicts had expired, although the node had history to export.

**Cause.** The default start came from the oldest checkpoint alone.

**Fix.** It is also above the expired verdicts, and above the version at which the cell adopted the cluster.

**Test.** `TestDefaultWindowStartsAfterExpiredVerdicts`. The move was rerun on real processes only.

**Cost.** The verdict store keeps `adopted_version`.

## A filtered follower ended with 410 at a failover

- **Found by** independent testers (models).
- **Symptom.** `alerts --follow --cluster quiet` exited when it changed node, once a later alert of another cluster had expired. With `--fleet` it went on without that cell's alerts.
- **Cause.** The follower resumed after its last match. The feed never told it how far the node had scanned.
- **Fix.** With the header `Plimsoll-Feed-Positions`, both feeds send their position. A parameter was rejected, because a node of 0.1.0 refuses unknown ones.
- **Test.** `TestFilteredFollowerResumesAfterTheAlertsThatDoNotMatch`.
- **Cost.** An optional header, and one short line for each run of alerts that do not match.

## Findings omitted a standing condition, and a coverage gap resolved an incident

**Found by** an independent tester (a model).

**Symptom.** With `node-overcommit` or `unallocated-claim` off, a standing `capacity-shrunk` or `release-in-use` had an open incident and no finding.
A snapshot that could not list pods resolved an over-commit as `cleared`.

**Cause.** Findings were filtered by the rule that lists a condition, not by the one that reported it. A condition ended with its last object, even if the source had only lost sight of that.

**Fix.** A reported condition is a finding whatever other rule is off. It does not end while its rule is uncovered; the review at the end of the gap ends it if its objects are still gone.

**Test.** `TestReportedConditionIsFindingWhileAnotherRuleIsOff`, `TestReportedConditionOutlastsCoverageGap`.

**Cost.** An incident that is repaired during a coverage gap of its rule stays open until the gap ends. Speed: not measured.

## `alerts --follow --newest N` exited instead of retrying

- **Found by** an independent tester (a model).
- **Symptom.** It exited with 2 if a node failed during the first N alerts, or the cell was not up yet. `--newest 0` printed the whole history.
- **Cause.** The newest alerts came from one query without retries, and 0 meant no limit.
- **Fix.** The query is repeated until it has given a position, from which the feed goes on. `--newest 0` is refused.
- **Test.** `TestFollowerOfTheNewestAlertsOutlastsFailures`.
- **Cost.** None.

## Behind nginx a follower got no alert

- **Found by** an independent tester (a model).
- **Symptom.** `alerts --follow` only timed out and retried.
- **Cause.** nginx buffers a reply by default.
- **Fix.** Lists and feeds have the header `X-Accel-Buffering: no`.
- **Test.** `TestFeedAsksNginxNotToBufferIt`.
- **Cost.** None.

## A follower's status omitted a version that it had acknowledged

**Found by** an independent tester (a model).

**How it showed.** It acknowledged version 200 on the reply of the leader, before it had the entry. The other nodes failed, and it said "unchecked up to 1".

**Cause.** The status learned versions only from the entries in its own log.

**Fix.** A node records the highest version that it acknowledges. Without quorum, the status includes it unless that entry is known to be dispatched. The record does not outlast the process.

**Test.** `TestFollowerReportsWhatItAcknowledgedWithoutHavingTheEntry`.

**Cost.** One map update under a lock for each cluster of a request.

## Over HTTP/1.0 a truncated list looked complete

- **Found by** an independent tester (a model).
- **Symptom.** Behind nginx, a read of verdicts that retention overtook ended cleanly after 117,421 of 1,000,000 lines.
- **Cause.** The node closed the connection in order. Without chunks, that is the normal end of a reply.
- **Fix.** Until such a reply is complete its socket has a linger time of 0, so an abort or the end of the process resets the connection.
  Refusing HTTP/1.0 was rejected, because it is the default of nginx.
- **Test.** `TestTruncatedListIsAnErrorOverHTTP10`.
- **Cost.** None.

## One RoleBinding with a long name stopped every agent that started, and `scan`

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The newest RoleBinding had a name of 400 KB. A standby that took over retried its list without end, so the cluster stayed `unchecked`. `scan` exited with 2.

**Cause.** The check for a stale watch cache puts the newest object's name into a URL, and RBAC names have no length limit. A continue token contains the last name of its page, so it had the same fault.

**Fix.** The check uses the newest object whose name has at most 2,048 bytes. A page whose token is longer is read again with twice the limit.

**Test.** `TestListKeepsLongNamesOutOfURLs` in `internal/source/kube/apiserver`. Its three cases fail without the fix.

**Cost.** A page that ends at such a name is read again. The check for a stale cache does not compare objects with such names.

## A cell that formed anew accepted a cursor of the cell that it replaced

**Found by:** an independent tester (a model).

**How it showed:** after all disks were emptied, a reader with `after=5` and generation 0 got 200, and missed five of six new alerts.

**Cause:** every feed started with generation 0.

**Fix:** the first published result starts a generation, from the low 32 bits of its control entry's time in microseconds. That is a
function of the log, so every node and every replay agree. A feed that has alerts of release 0.1.0 keeps generation 0, and its cursors.

**Test:** `TestCellFormedFromEmptyDisksRefusesOldCursor`. Tests that assumed generation 0 now take it from the first alert.

**Cost:** every alert of a new cell has `generation`, up to 24 bytes, and every fleet cursor has the suffix. A fleet cursor that is
written by hand needs it too.

An independent tester (a model) showed that a cell without alerts that is upgraded from an unreleased build between 0.1.0 and this fix can
give its nodes different generations, since the first result after each node's checkpoint differs. A reader then gets 409 at a failover.
An upgrade from 0.1.0 is not affected, so no migration was written.

**Still open:** a reader that sends `after` without a generation (`cursor_without_generation_skips_alerts.py`). Its request is the same
whether the cursor is lost or valid, and a restored cell does not know how far the lost feed went. Two options were considered and not
built: refusing such requests stops every client of release 0.1.0 at its first reconnection, and a jump in `seq` breaks the promise of no gaps.

What remained is taken up in [requests-and-their-history.md](../requests-and-their-history.md).

## A node's filter and silence omitted its GPUs

**Found by** an independent tester (a model), on a real API server.

**Symptom.** `findings`, `alerts` and `incidents` with `--node` omitted an over-committed KAI card, and the node's silence did not mute it. So it was for `nvidia/NODE`, MIG instances and unhealthy cards.

**Cause.** Evidence has a node only if its counter's definition states one. These counters have no definition, or omit the node because it would keep their limits alive.

**Fix.** `Subject.GetNode` reads the node from the names that the agent gives to GPUs and virtual functions, as it did for host ports.

**Remaining.** Alerts that were stored earlier are not indexed by that node. A conflict of UUIDs needed [another fix](#a-nodes-filter-omitted-a-conflict-of-uuids).

**Test.** `TestNodeIsReadFromTheNameOfACounter` in `api` fails without the fix.

**Cost.** Another source's device counter with one of those six prefixes is read in the same way.

## The filter `node` omitted alerts and incidents on many nodes

**Found by** an independent tester (a model).

**How it showed.** One snapshot over-committed six nodes. `alerts --node` and `incidents --node` were empty for the last two.

**Cause.** An alert has evidence for four subjects of a rule, and kept no node of the others. The same mistake was in three other places: a workload with host access named
the node of one pod, a resolved incident kept 16 subjects, and a storm dropped the subjects that share the key of a rule's group.

**Fix.** `omitted_evidence`, the evidence of a workload and an incident's record list up to 256 nodes. A full list matches every node, so the filter may include too much but
omits nothing. Silences do not read these lists.

**Tests.** `nodes_test.go` in `internal/engine/ledger` and `internal/alerting/incident`, and `TestIndexFindsTheNodesOfOmittedEvidence`.

**Cost.** Such alerts are larger, and a query by node reads two more index ranges. Alerts and incidents that were stored before have no list, and are still omitted.

## A node's filter omitted a conflict of UUIDs

**Found by** an independent tester (a model), on a real API server.

**Symptom.** One UUID was held under two device names. `findings`, `alerts` and `incidents` with `--node` omitted the `device-conflict`. So it was for shares that exceed its capacity.

**Cause.** The subject is the UUID, and its tracker does not know the nodes of pools.

**Fix.** The evidence reads the node of each holding pool from that pool's shard, which keeps it after the pool's deletion. One node is stated as `node`, and several as `nodes`.

**Test.** `TestNodeFilterMatchesPoolsThatShareUUID` in `internal/engine/ledger` fails without the fix.

**Cost.** The router waits for the shards when it reports such a subject. No format changes. Alerts that were stored earlier keep their evidence without a node.

## A quiet feed outlived its token

- **Found by** an independent tester (a model).
- **Symptom.** A feed with `keepalive=1h` stayed open after its token was revoked.
- **Cause.** The token was checked only before a write.
- **Fix.** A followed feed also checks it once a second.
- **Test.** `TestQuietFeedEndsWithItsToken`.
- **Cost.** One more timer for each follower.

## `send` hid a dead server and failed on a valid line, and `console_url` took a fragment

Found by an independent tester (a model).

**Symptom.** `send` of only a heartbeat to a dead server exited 0. `send --encoding json` got 413 for a valid line of 4 MiB. With `console_url: https://host#/`, Alertmanager refused every incident.

**Cause.** An expired heartbeat is dropped silently. Encoding an action again can lengthen its line, as from `prevVersion` to `prev_version`. Links append a second fragment.

**Fix.** `send` fails if the cell acknowledged nothing. A batch whose JSON line would be too long uses the binary encoding. A `console_url` with `#` is refused.

**Tests.** `TestSendFailsIfItDeliversNoneOfItsHeartbeats`, `TestJSONBatchWithOversizedLineIsStillDecodable`, `TestConsoleURLWithFragmentIsRefused`.

**Cost.** A configuration with such a URL must be corrected. Speed was not measured.

## A change of the configuration paged wrongly for standing findings

**Found by** an independent tester (a model).

**How it showed.** Raising a severity, undoing a retirement, or switching `release-in-use` to `page` paged nobody for what stood. Removing a recorded
rule paged. A switch to `record` and back repeated an open incident, and the summary of a removed rule never resolved.

**Cause.** Only the change from `record` was considered, at once, from the counts under the former configuration and by the finding's own rule. The
summary ended only with an evaluated action.

**Fix.** Every rule that begins to page as critical is noted. A review at least 5 s later, with the cluster current, pages for its findings that no
critical incident follows. New counts alone end that summary. The 5 s are a delay, not a proof that the ledger has the configuration.

**Tests.** `internal/alerting/incident/standing_findings_test.go`.

**Cost.** Such a page comes 5 s later.

## A status with only current clusters omitted a new one

**Found by** the fault suite, once, on an overloaded machine, and by reading the code afterwards (a model).

**How it showed.** `TestMigration/Interrupted` reported that at 5.9 s a node "calls a cluster current, but omits the acknowledged cluster".

**Cause.** That scenario runs release 0.1.0 for at least 10.5 s, so the reply came from that release. It lists a cluster only from its first published
result on. The failure was not reproduced; this follows from the time and from the code of that release.

This build lists a cluster as soon as it reads the entry, but had a narrower form of the error. A node that lagged in one action log stayed `ready`, and omitted
a cluster that was new in that log and had no result yet. With no other cluster in that log, `status --exit-code` gave 0 and the fleet read `current`.

**Fix.** The status names such logs in `behind_shards`. The exit code is then 3, and the fleet's status calls the cell `behind`. A node also lists what it has
acknowledged itself in such a log, which it did only without quorum. The clusters of other logs stay `current`, as promised.

The history checker no longer requires this of release 0.1.0. It checks every reply that ends after the first start of this build.

**Test.** `TestStatusThatOmitsANewClusterSaysSo`, `TestCheckAllowsAnOmittedClusterOnlyBeforeTheUpgrade`.

**Cost.** One field. A stalled action log makes the exit code 3 even if it has no cluster.

## A status that omitted the CPU freed it

**Found by** an independent tester (a model).

**Symptom.** A container's status reported memory but no CPU. A later binding that exceeded the node's CPU was `safe`.

**Cause.** Any non-empty list in the status counted as the whole grant. The same held for omitted memory, for `allocatedResources` and for the pod-level status.

**Fix.** An omitted request is taken from the spec, as for an empty status. It does not count as granted, so a resize that adds a first request raises no alert.

**Remaining.** While `PodResizePending` is set, an omission still read as 0: the object then equals that of a pod whose first request of that resource is refused. [Retained values](ledger.md#a-value-that-left-the-store-ended-a-charge) fix that.

**Test.** The last four scripts of `TestScripts/pod-status` in `internal/source/kube/adapters`. Three fail without the fix; the fourth guards against a false alert.

**Cost.** A new mapping version, so an upgraded agent sends one snapshot. Speed was not measured.

## Sources that polled their status cost the cell its quorum

**Found by** an independent tester (a model).

**How it showed.** With 2,000 sources that each asked for their own status once a second, the nodes lost their quorum.

**Cause.** Each request described and sorted every cluster, under a mutex that the event loop needs, and filtered afterwards.

**Fix.** A request for one cluster reads only its epochs. Requests for all queue on a second mutex, so that the loop waits behind at most one.

**Test.** `TestStatusOfOneClusterDescribesNoOther`.

**Cost.** Not measured.

## remediate evicted a pod for a claim that had been released

**Found by** an independent tester (a model), with the real kube-scheduler.

**How it showed.** After an over-commit, the agent lost its permission to list claims, and the other holder's pod was deleted. The GPU was at 60Gi of 80Gi, but the plan still evicted the offender and had the exit code 0. `--apply` acted on such plans.

**Cause.** The ledger keeps the objects of a kind that its source cannot read, and the cluster stays `current`. The check of the remaining holders reads only pods, and the released claim had none.

**Fix.** A loss of coverage is refused like an unchecked cluster. The command could not confirm its outcome during one anyway. `holders`, which listed the released claim without a warning, now warns of a loss of coverage and of an unchecked cluster. `usage` still counts such a claim, and only a report shows why.

**Tests.** `TestRemediateRefusesClusterThatHasLostCoverage` and `TestHoldersWarnsOfLostCoverageAndOfASilentSource`.

## A fleet had no usage for a month in which a cell was added or drained

**Found by** an independent tester (a model).

**How it showed.** After a drain, `usage` gave 0.42 GPU-hours for a cluster that had 1.12, with a warning. Once a node's history had expired, `usage` and `report` failed for each time that began before a cell's first archived moment.

**Cause.** The commands read archives only after a 410, and then required the whole time from every cell of the map.

**Fix.** They read the archive of each removed cell that does not answer. The time before an archive that starts without a ledger is empty, and so is the time after that of a removed cell. A cluster that the removed cell still had at the end of its archive gets the gap `unarchived`.

**Test.** `TestHistoryIsFoundInTheArchiveOfAFormerCell`.

## A tenant's commands gave an all-clear after its cluster had moved

**How it showed.** With a tenant's token, plain `status --exit-code` and `findings` exited with 0 in the former cell.

**Cause.** Both cover one cell, and the reply did not say that the token's scope has further clusters.

**Fix.** The status of a scoped token has `remote_cluster_count`, from the cell map. While it is above 0, both commands warn and exit with 3.

**Rejected.** Refusing only an empty list of clusters: a token without `--cluster` also sees the clusters that stay.

**Test.** `TestScopedStatusCountsRemoteClusters` and `TestCommandsExitUncheckedForRemoteClustersInScope`.

**Cost.** In a fleet, a tenant's token without `--cluster` covers the clusters of every cell, so its plain commands exit with 3.

## A tenant after the first 1,000 of an alert missed it

**Cause.** An alert lists 1,000 tenants, and the index, the filter and the scope read a name that is not listed as not affected.

**Fix.** A full list matches every value of the filter `tenant`, as a full list of nodes does. A scope accepts it only for the names after the last listed one, as it does for findings. The index term needs a gate, because index entries are sealed. A silence used the same filter, and now tests its tenant separately, since it would otherwise cover every such alert.

**Rejected.** Scanning without the index for a scoped token, which decodes every alert of the cell for each request.

**Test.** `TestTenantAfterTheListedOnesSeesTheAlert` and `TestIndexFindsFullTenantListsOnceItsGateIsActive`.

**Remaining.** This exchanges a missed alert for one that may not concern the tenant. Incidents still match only listed names, since theirs is a union of many lists and its length proves no omission. An exact answer needs all tenants in the stored alert.

## Slow followers within the limit exhausted a node's memory

Found by a tester (a model), with the reproducers of release 0.1.0.

**Symptom.** 8,000 followers start at the oldest of 20,000 alerts and do not read. A node that is capped at 3 GiB exits, also with `--memory-limit`.

**Cause.** The scan of each holds 380 KB: a decompressed block, the matching sequence numbers of a partition, and a write buffer.
Release 0.2.0 peaked at 2.2 GiB, since it accepted only 5,000 connections under a limit of 20,000 open files.

**Fix.** Followers with a backlog share 512 slots, and at most 1,024 slow ones stay connected, as with queries. The peak is 1.5 GiB.
Closing stalled followers without the slots did not help, because all scans had started before the first ones stalled.

**Test.** `TestStalledFollowersHoldBoundedScans` in `internal/cell/server`.

**Cost.** While thousands of followers stall, one that is over 256 alerts behind waits about 250 ms for each 512 of them.
