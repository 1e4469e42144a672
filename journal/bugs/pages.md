# Bugs of incidents and pages

## With the shipped route, a pair of Alertmanagers lost or repeated pages

**Found by** an independent tester (a model), with Alertmanager 0.25.0.

**How it showed.** Without any fault, four of eight incidents paged again just after their resolution. And an incident that opened and ended while both instances were down never paged, if they returned 7 s apart.

**Cause.** The route's `group_interval` was 10 s. The second instance copies a firing alert and waits 15 s, in which the first could send the resolution. The interval is also the timeout
of a notification, and a starting instance waited 16 s for its gossip to settle. Its next flush had only the resolved alert.

**Fix.** The interval is 30 s. Each option ran once against both cases, on real instances:

| Option | Repeated pages of 8 | Page after the outage |
|---|---|---|
| 10 s | 4 | Lost |
| 20 s | 0 | Sent |
| 30 s | 0 | Sent |
| 10 s, with `--cluster.peer-timeout=3s --cluster.settle-timeout=5s` | 0 | Sent |

20 s leaves no margin, and the flags affect every user of an Alertmanager.

**Test.** `TestShippedRoutesOutlastTheWaitsOfAnAlertmanagerPair` checks only the value.

**Cost.** A resolution reaches on-call up to 20 s later than before. Operators must update their copy of the route. By reading, instances whose flushes are out of phase can still repeat a page, which the manual now says.

## The filter of an `alerts` webhook used the severity of another rule

**Found by** an independent tester (a model).

**How it showed.** One action broke a critical rule and a warning rule. A filter for the warning rule with `severity: warning` missed it, and `severity: critical` matched although the critical rule was only recorded.

**Cause.** Each rule was compared with the alert's severity, which is the highest of its rules.

**Fix.** Each rule has its own severity, as for incidents.

**Test.** `TestAlertFilterUsesTheSeverityOfEachRule`.

**Cost.** A stored policy has the name and severity of each own rule.

## A body limit in front of an Alertmanager blocked a whole batch for good

**Found by** an independent tester (a model).

**How it showed.** With a receiver that answers 413 above some size, none of 100 incidents was delivered.

**Cause.** Every retry posted the same batch of up to 256 alerts.

**Fix.** After a 413 the batch is halved. A single alert is posted without its description and tenants.

**Test.** `TestBodyLimitBlocksNoIncident`.

**Cost.** The limit is not remembered, so each refresh repeats some refused requests.

## A closed `cluster-unchecked` incident paged again within a second

**Found by** an independent tester (a model).

**How it showed.** An operator closed the incident of a cluster whose source was down, and got a second page.

**Cause.** The review looked only for an open incident.

**Fix.** The cluster remembers the closure until it is `current`, retired or deleted. Another epoch, version or reason pages again: a tester showed that a first version hid those.

**Test.** `TestClosedUncheckedIncidentPagesAgainOnlyForANewFault`.

**Cost.** The field `closed_unchecked` in the tracker's state.

**A remainder,** found by an independent tester (a model): the closure recorded the fault as it was at the opening. If its version or reason had changed since, it paged once more.
The node that takes the request now adds the cluster's unchecked epochs from its status (`TestClosureCoversTheFaultAsItIsAtTheClosure`).
That costs the optional fields `unchecked` in the command and `unchecked_at_closure` in the state. Earlier commands lack the first, and replay unchanged.

**A routine move** of such a cluster paged too, as another tester (a model) found: `moving` is a new reason, and the delay counted from the first fault.
After a closure, a move now restarts the delay (`TestOnlyALongMovePagesAfterAClosure`). A further fault just after the move pages that much later.

## A failing conversion webhook still stopped all checking

**Found by** an independent tester (a model), on a real API server. The cluster read `source-silent`, and an unrelated over-commit had no alert.

| Trigger | Cause | Fix |
|---|---|---|
| The definition is updated while the webhook is down | The new watch cache never fills, and the agent retried its watch without limit. | After five refused watches it lists the kind, which shows the failure to the next discovery. |
| The webhook hangs | Each connection waited 30 s for a list, and so timed out. | That list runs in the background. The kind is unreadable until it succeeds. |
| The definition ends the agent's version: a stall of 75 s | A regression of the [lists in another version](ingest.md#writes-just-before-the-end-of-a-custom-kinds-version-were-skipped), which were retried. | None. |

**Tests.** One each in `internal/source/kube/apiserver`, with `ConversionWebhook` in its name. The first two fail without the fixes, and the third is an expected failure.

**Cost.** A list for every five refused watches. Checking still stops for about 80 s, and 30 s more if the webhook hangs.

**A failed attempt** ended the watches at the first failure, which cut that to a few seconds. Another tester (a model) showed that an outage of 2 s then became a coverage gap
or a lost window of 22 s, where waiting loses nothing. It was undone.

A third tester (a model) showed that the stall does not end after 80 s if only past revisions need the failed webhook, because the discovery lists the present one. That is open too.

**Later.** The kind now becomes [a coverage gap](../failed-custom-kinds.md) within seconds, also if only past revisions need the webhook.

## One failing conversion webhook stopped all checking

**Found by** an independent tester (a model).

**Symptom.** Kueue's storage version changed while its conversion webhook was down. The agent loaded the cluster again and again, so it read `source-silent`, and an over-commit had no alert.

**Cause.** Only a missing permission made a custom kind unreadable. Any other failure of its list failed the whole load.

**Fix.** The API server source remembers a kind whose list failed in its webhook, and reports it as unreadable until a whole list succeeds. That is a coverage gap.
The gaps of unreadable volumes, role bindings and the queues of Volcano and KAI now also name their rules, so that their absence is not taken for a repair.

**Test.** `TestKindIsUnreadableWhileItsConversionWebhookFails` in `internal/source/kube/apiserver`, and `TestGapOfUnreadableKindNamesItsRules` in `internal/source/kube/adapters`.

**Cost.** One list of that kind every 15 s while the webhook fails.

## A corrected webhook URL never got the resolutions that the former had refused

**Found by** an independent tester (a model).

**How it showed.** A URL began to answer 404, an incident that it had paged resolved, and the operator corrected the URL. The ticket stayed open, and nothing counted as dropped.

**Cause.** A new URL must get no resolution without its opening, so it got a resolved incident only if the former URL lacked the opening too.

**Fix.** A webhook gets both events of each incident whose resolution the former URL lacks. A replaced Alertmanager still gets its own resolutions, as before.

**Test.** `TestCorrectedURLGetsOnlyTheResolutionsThatTheFormerLacks`.

**Cost.** That opening is sent again, as an open incident's is.

## A dead audit stream paged nobody

**Found by** an independent tester (a model), on a real API server.

**Symptom.** After a token was replaced on one side only, `cross-tenant-write` was no longer checked. No incident opened, and `status --exit-code` exited with 0.

**Cause.** The timeout was computed only for the coverage note, when a status was read.

**Fix.** A review opens one `window-lost` for each timeout. The status has `has_audit_outage`, which gives the exit code 4.

**Test.** `TestEachTimeoutOfAuditStreamPagesOnce` in `internal/alerting/incident` fails without the fix.

**Cost.** One optional field each in a review, the incidents' checkpoint and the status. A cluster whose stream is turned off on purpose pages once and keeps the exit code 4.

**A regression,** found by another tester (a model): the cell's own downtime counted, so an outage of 130 s paged for the stream. A leader now waits a minute after its start
or an outage (`TestOutageOfTheCellIsNoTimeoutOfTheAuditStream`). The exit code is still 4 for a day, because the cell cannot tell whether the agent kept every write.

## A delayed silence applied after its command had failed

**Found by** an independent tester (a model).

**How it showed.** A proxy held the request of `silences add` until 12 s after the command had timed out. The silence applied, although
such a request is promised to have no effect after 10 s. Acknowledgements, closures and the expiry of a silence share the code.

**Cause.** The 10 s counted from the request's arrival. Its revision stayed valid until another operation took it.

**Fix.** The revision that a 409 reports holds the cell's time above the operation's number, and is valid for 10 s. The command in the log
carries that time, so the delays before and after the proposal add up. The clients already repeat whatever revision they get.

**Rejected.** A deadline from the client needs its clock to agree with the cell's.

**Test.** `TestRevisionOfAnOperationExpires`.

**Cost.** A cell's first operation also takes two round trips, and a script cannot predict a revision. The command has a new field, `issued_at`.
A request that fails sooner can still apply within the 10 s.

## After a closure, an enabled rule or a brief further loss of coverage never paged

**Found by** the developer (a model) by reading. An independent tester (a model) confirmed the first case and found the second.

**How it showed.** An operator closed the `window-lost` of a lasting loss. Then a further rule, which was off when it lost its coverage, was switched on. Or the source lost and regained
a further rule within one step. Neither paged.

**Cause.** The tracker derived a further loss by comparing the coverages of two results. A result has only its last coverage, and a configuration changes none. The tracker also cannot
tell a lost rule from one that was never covered.

**Fix.** The engine sees every coverage and configuration in order, so it now keeps the enabled rules that are lost. A result names the first version at which that set grew, and the tracker
pages for it if no incident is open. It does so before it applies the result's windows, which can end the loss. For the same reason, a split step reports the version in its first part.
The comparison of coverages stays for corrections, which restate only the state.

**Tests.** `TestBriefFurtherLossOfCoveragePagesAfterAClosure`, `TestUncoveredRuleThatIsEnabledAfterAClosurePagesOnce`, `TestFurtherLossThatEndsWithItsWindowPagesAndResolves`,
`TestLossOfARuleIsReportedOnceAcrossReloads` and `TestSplitStepReportsALossWithItsFirstPart`. On three real nodes with a webhook, both cases paged only with the fix,
and neither a kill nor a restart repeated a page.

**Cost.** Two optional fields, outside the digest: `lost_rules` in an epoch's state, and `coverage_loss_version` in a result. A checkpoint of an earlier unreleased build lacks the first,
so a loss that was closed under that build can page once more.

## Receivers with a filter missed breaches that joined another incident

**Found by** an independent tester (a model).

**How it showed.** A first snapshot broke two rules, and only the receiver of the first was paged. A rule became critical, and its next alert joined
the open warning, which the receiver of critical incidents never got.

**Cause.** The filter was applied only at the opening, and an incident covered later breaches whatever their severity.

**Fix.** The filter is applied again when subjects join. A warning, or a storm of warnings, covers no critical breach.

**Tests.** `TestReceiverGetsSummaryOnceItHasARuleOfItsFilter` and `TestWarningIncidentDoesNotCoverCriticalBreach`.

**Cost.** None.

## After a closure, the loss of a further rule's coverage never paged

**Found by** an independent tester (a model).

**How it showed.** An operator closed the `window-lost` for `volume-conflict`. The source then lost `network-exposed` too, and nothing paged.

**Cause.** One uncovered window stands for all rules, and only a new window paged.

**Fix.** During a loss without an open incident, a coverage that names a further rule opens one, unless that rule is off.

**Test.** `TestOnlyAFurtherLossOfCoveragePagesAfterAClosure`.

**Cost.** No format changes. The replay of an earlier build's log with such a loss has one more incident, so one push can repeat.

That fix missed [two cases](#after-a-closure-an-enabled-rule-or-a-brief-further-loss-of-coverage-never-paged).

## A cell whose disks hung paged nobody

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** With fsync blocked on a majority, no action was acknowledged. No page was sent, the watchdog went on, and `quorum` and `/readyz`
stayed healthy.

**Cause.** Quorum was proved by ReadIndex, which needs no write. The incident about the unchecked cluster needs a commit, so it never opened.

**Fix.** The leader commits an empty command before each watchdog, and a failure of that counts as an outage, which the node reports by itself. A node
also discards its proofs of quorum once a log has had uncommitted entries for 10 s in which no log committed.

**Tests.** `TestCellThatCannotCommitPagesAndSendsNoWatchdog` and `TestCellWhoseDisksHangHasNoQuorum`.

**Cost.** One small control entry for each watchdog, and at most one a second while a receiver fails. A cell whose commits stall for 10 s refuses
confirmed reads too.

## One cluster's incidents kept other clusters from paging

**Found by** a review of the documents (by a model).

**How it showed.** With 5,000 incidents open in one cluster, three distinct breaches in another gave one page.

**Cause.** The bound on open incidents counted the whole cell, and above it every breach joined a storm.

**Fix.** Each cluster can open 32 incidents whatever the others have.

**Tests.** `TestIncidentsOfOneClusterDoNotSuppressPagesOfAnother`.

**Cost.** The bound on the replicated state grows by 32 incidents for each cluster.

## A very late post reopened an incident in Alertmanager for ten years

**Found by** a review of the documents (by a model).

**How it showed.** From reading: the post of a former leader that arrives over 15 minutes after the resolution makes the alert fire again.

**Cause.** Resolutions were repeated for only 15 minutes.

**Fix.** Every 15 minutes the leader posts all retained resolutions, which are the last 1,000.

**Tests.** `TestOldResolutionIsPostedAgain`.

**Cost.** Four more requests to each instance in 15 minutes. The late post still pages once.

## A source that lost the coverage of a rule paged nobody

**Found by** a review of the documents (by a model).

**How it showed.** An agent lost its permission to read network policies for 90 s. The cluster stayed `current` with a note, and nothing paged.

**Cause.** Only versions that were missing from the chain opened an incident.

**Fix.** Each window of lost coverage opens or joins the warning `window-lost`, which stays open until the coverage returns or a new epoch begins.

**Tests.** `TestLossOfCoveragePagesOnceUntilItEnds`.

**Cost.** One more field for each cluster.

## A new cluster is placed where no receiver's filter matches it

- **Found by** an independent tester (a model). **Open;** the [fix for cells without a receiver](#a-new-cluster-was-placed-in-a-cell-without-a-receiver) reduced it from 4 of 8 clusters to 1.
- **Symptom.** Two cells have receivers for `eu-*` and `us-*`, and no pins. `us-1` has the first as its home, and pages nobody.
- **Cause.** `listCellsWithoutReceiver` compares only with the home's receivers.
- **Test.** The expected failure `new_cluster_ignores_regional_receiver.py`.

## A new cluster was placed in a cell without a receiver

- **Found by** an independent tester (a model).
- **Symptom.** After `cells add`, a new cluster went to the empty cell, and its critical incident reached nobody.
- **Cause.** Placement went by load, pins and `expected_clusters` only.
- **Fix.** Without one configuration, the home selects among the cells whose receivers get all that its own would.
- **Test.** `TestNewClusterIsNotPlacedInACellWithoutItsReceivers`.
- **Cost.** The load of a cell lists the filters of its receivers.
- **Not fixed.** A pin still wins, the load decides if no cell that takes unpinned clusters has the receivers, and other settings are not compared. No code was tried for these.

## Incidents could fill the heap

**Found by** a developer (a model), from the growth of the tracker's state.

**How it showed.** Each of 63 clusters had a brief over-commit on 4,000 nodes. A node with `--memory-limit 512Mi` and almost empty ledgers passed 800 MiB, and refused nothing.

**Cause.** Members and delayed records are bounded only for each cluster, an incident can list 10,000 tenants, and admission counted none of this.

**Fix.** The tracker estimates the size of its records four times a second. What exceeds a sixteenth of `--memory-limit` counts against the ledgers' half at admission, so
actions that add objects get 429. With 1536Mi, the same load is refused at the 66th cluster, and the node peaks at 1,251 MiB. With 512Mi, a third of the documented minimum,
it is refused at the 22nd, and the node still peaks at 572 MiB. Each is one run.

Bounding the members instead was rejected: an incident that forgets a condition cannot tell when it is repaired, and absorbs later breaches.

**Test.** `TestIncidentsCountAgainstTheMemoryLimit`. It replaces an expected failure which required the tracker alone to stop growing, for more keys than a ledger emits.

**Cost.** Availability: delayed records expire only while their cluster is `current`, so a refused cell can need a higher `--memory-limit`. The incidents of actions that are
acknowledged already, as behind a gap, are not reserved, and can still exceed the limit.
`TestOpenBugIncidentsBehindGapsExceedTheMemoryLimit` is the expected failure: 32 clusters fill their gaps, and the records take 10.7 MiB under a limit of 8 MiB.

**A failed attempt** bounded the delayed records of the whole cell, with 32 reserved for each cluster. With a bound of 500 that test took 7.6 MiB, but the further breaches
paged as storms, although each had ended at once. The bound also cannot follow `--memory-limit`, which can differ between nodes that must keep equal states. The change was not kept.

## A rule that began to page during its coverage gap never paged for what stood

**Found by** an independent tester (a model).

**How it showed.** A critical finding stood in mode `record`. The mode became `page` while a coverage gap named the rule, and no incident opened at the end of the gap.

**Cause.** A rule was noted only if it had findings at the change, and a gap hides them. The ledger had reported the condition already.

**Fix.** A rule in a coverage gap is noted too, and stays noted until the gap ends.

**Test.** `TestRuleThatBeginsToPageDuringItsCoverageGapPagesAtTheEnd`. The tester's script passes.

**Cost.** None.

## Faults in and beside the fixes of paging

**Found by** an independent tester (a model), who read those fixes and ran them on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Lost versions did not page during a loss of coverage | They joined its lasting incident | Events and conditions have separate incidents |
| A finding from the mode `record` did not page | Omitted subjects covered any number of findings | They cover only their own number |
| A warning that became critical during its delay paged twice, or despite a silence | A summary without subjects paged beside it | It becomes critical and pages itself |
| An excepted finding kept a summary open | All findings were counted | Excepted ones are left out |
| A silence missed a binding with several counters | Each counter lists only some tenants, and an omitted one no node | An alert with one scope is matched whole |
| A move resolved an open page after edits of the receivers | Destinations differed between cells, and a removed alias got `moved` | They are paired by URL and name, and the alias gets nothing |
| A new receiver paged with a removed one's labels | Labels were frozen for unsent incidents too | Only sent ones keep them |
| `notifications-dropped` stayed open after a rename | Its condition has the name | A rename ends it |
| `PlimsollNoQuorum` stayed after a change of labels | Its end had the new ones | The report's labels are stored |
| A restored source reopened a moved cluster's alert | It posted before it knew its clusters | It repeats openings only for clusters that it owns |
| A refused trial restore paged while the directory restarted | Only the last answer counted | A refusal lasts for the process |
| `PlimsollDeliveryFailing` fired for a removed instance | The rule read only requests | It requires a configured receiver |

**Tests.** `interactions_test.go` in `internal/alerting/incident` and `notify`, `internal/fleet/trial_restore_test.go`, and the tests of the Prometheus rules.

**Cost.** Three optional fields. A removed instance that is no alias keeps the alert of an incident that then moves.

## The shipped Prometheus rules missed four faults

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** No rule fired for a cell whose nodes were all down, a receiver that refused every watchdog, a window that was lost in a long
outage, or a stuck move.

**Cause.** `absent` spanned all cells. The delivery rule needed a pending page. `offset 15m` had no sample after an outage. The metrics used the
status before the fleet's adjustment, which took a fenced cluster for retired.

**Fix.** `PlimsollCellDown` reads `up` for each job that had Plimsoll's metrics within a week. The delivery rule also fires if every request fails.
Lost windows are compared with the last sample within a day. The metrics use the adjusted status.

**Tests.** `test/delivery/testdata/rules_test.yaml` and `TestMetricsFollowTheAdjustedStatus`.

**Cost.** Two rules read longer ranges. Their time was not measured.

## A cluster that moved away and straight back left a page open

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A webhook that only the first cell notified was paged again, and its first key never resolved. In the rewritten core it took a
receiver that was slow or down during the moves.

**Cause.** The returning incident replaced its earlier record, and withdrew that record's undelivered resolution.

**Fix.** The earlier record stays until its events are delivered, and the new opening waits for its resolution. An Alertmanager that lacks the
resolution keeps its alert firing under the same labels.

**Tests.** `TestIncidentThatMovesBackAtOnceResolvesItsFirstKey`.

**Cost.** One optional field in a record.

## A lost quorum stayed open at a webhook after a restart

**Found by** a review of the documents (by a model).

**How it showed.** A node sent `node.quorum_lost` and restarted before quorum returned. No `node.quorum_restored` followed.

**Cause.** The start of the outage, which is part of the key, was only in memory. A second outage also replaced a first whose end was not yet
accepted.

**Fix.** The node lists its reported outages for each endpoint in `outages.json`, and ends each. No request waits for that write, because a hung disk
may be the cause.

**Tests.** `TestOutageIsResolvedAfterARestart` and `TestSecondOutageDoesNotReplaceTheEndOfTheFirst`.

**Cost.** One small file in the data directory. A node that loses its disk still cannot end its outage.

## Two receivers with one URL disturbed each other

**Found by** an independent tester (a model).

**How it showed.** Two receivers posted to one Alertmanager with different labels. After one was removed, its alert fired for good.

**Cause.** The state of a delivery was keyed by URL alone. So the removal waited for the other receiver's sender, and the two also shared what a
filter had decided.

**Fix.** A second receiver of a URL has a destination of its own. Cursors and senders are paired with a new configuration by name first, and a removal
waits only for removed senders.

**Tests.** `TestReceiversWithOneURLAreIndependent`.

**Cost.** One field in a removal.

## A critical alert paged as a warning after an earlier, brief occurrence

**Found by** an independent tester (a model).

**How it showed.** An address was duplicated for a moment, `address-conflict` was made critical, and a lasting conflict followed. A receiver of critical incidents got nothing.

**Cause.** A recurrence resumes the timer of its subject, whose record kept its first severity and delay.

**Fix.** The record takes those of the new alert if its timer had stopped, or if the alert is more severe. The incident still names the tenants of the earlier occurrence,
whose alert and duration count towards it.

**Test.** `TestRecurrenceTakesTheSeverityOfItsOwnAlert`.

**Cost.** None.

## A webhook that had refused many alerts got no new ones

**Found by** a review of the documents (by a model).

**How it showed.** From reading: after 50,000 separate runs of refused alerts, a webhook in mode `alerts` got only retries.

**Cause.** The cursor's list of accepted spans must be bounded, and was so by sending nothing beyond it.

**Fix.** New alerts are always sent. Beyond the bound, the oldest refused run is dropped, counted and reported by the incident
`notifications-dropped`. Alerts that a filter skips add spans only up to half of the bound, so a receiver that is merely down loses nothing.

**Tests.** `TestRefusedRunsNeverBlockNewAlerts`.

**Cost.** The dropped alerts are no longer retried.

## An Alertmanager that was listed again kept a resolved incident firing

**Found by** an independent tester (a model).

**How it showed.** The incident resolved just before the instance was listed again, or the filter was narrowed meanwhile. It fired there for ten years.

**Cause.** Listing the instance deleted its removal, and the new cursor owed it nothing.

**Fix.** The new cursor takes over the resolutions that the removal owed, and keeps the incidents that the instance may have got whatever the filter is.

**Test.** `TestRelistedInstanceGetsTheResolutionsOfItsIncidents`.

**Cost.** Such an instance gets some resolutions again, under the same labels.

## A removed member paged for a lost quorum

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A node that ran for `unchecked_after` beyond `members remove` sent `node.quorum_lost` from a healthy cell. Nothing resolved it.
- **Cause.** The notifier did not look at the membership.
- **Fix.** A process that has had quorum as a member reports no outage once its committed membership lacks it. The first condition keeps the page of a new node that has yet to apply its own addition.
- **Test.** `TestRemovedMemberReportsNoLostQuorum`, and `TestNodeThatHasYetToApplyItsAdditionReportsALostQuorum` for the opposite case.
- **Cost.** None.
- **Remaining.** A node that misses its removal, or is started again, still pages. So does the last node of a drained cell that is stopped node by node. No code was tried for those.

What remained is taken up in [outages-outside-the-log.md](../outages-outside-the-log.md).

## Renaming a receiver repeated the requests in flight

**Found by** a review of the documents (by a model).

**How it showed.** In a test: a webhook that was renamed during a request got that message twice.

**Cause.** The cursor was kept by URL, but the sender and its report were matched by the receiver's name, so the reply was discarded.

**Fix.** The sender is kept by URL and mode too, and a report finds its cursor by ID.

**Tests.** `TestRenamedReceiverRepeatsNoRequest`.

**Cost.** None.

## A breach that began and ended while the agent was down never pages (open)

**Found by** an independent tester (a model).

**How it shows.** A tenant's pod had no NetworkPolicy for 30 s while the agent was down. The replay raised the alert, but opened no incident. Conversely, a breach of under
2 s pages if the agent dies during it.

**Cause.** A rule's delay is measured between the `time` of two actions, and the agent states the time of reception. In a replay those are milliseconds apart.

**Fix.** None was built. Neither a watch event nor an etcd revision has a commit time, and a deleted NetworkPolicy has no time of its deletion, so the two commits do not
give the duration. These approximations were considered:

| Option | Obstacle |
|---|---|
| Page every replayed breach | Each restart of the agent pages routine work, such as a pod's address that is reused at once. |
| Estimate commit times from the timestamps in neighbouring commits | They have a resolution of 1 s, clients can write most of them, and an idle cluster has none. |

Two histories were then compared on a real API server. A policy was created, and created again 10 s later. One deleted it at once, and the other just before the second creation.
Their watch events differed only in UIDs, revisions and a common shift of the timestamps. So no use of those events pages the breach of 10 s without paging the brief one.
A fix needs another record of time, such as the writes of a Lease. That was not tried.

**Test.** `replayed_breach_never_pages.py` in `test/knownbugs`, an expected failure.

What remained is taken up in [replayed-breaches.md](../replayed-breaches.md).

## A retired cluster paged a webhook in mode `alerts`

**Found by** an independent tester (a model).

**How it showed.** A violation in a cluster of `retired_clusters` was pushed to such a webhook, and to no other receiver.

**Cause.** The policy that selects its alerts lacked the retired clusters.

**Fix.** The policy has them, as of the time at which each alert was raised.

**Test.** `TestAlertOfRetiredClusterIsNotDelivered`.

**Cost.** A stored policy has one more field.

## An Alertmanager instance that returned paged resolved incidents again

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** One instance of a pair was down while five incidents paged and resolved through the other. When it returned, they paged again.

**Cause.** Each instance has its own cursor, so the returning one got each opening, and the resolution a second later. The pair's log of notifications
ended with the resolution, so that was a new page.

**Fix.** Once an incident is resolved and any instance of a receiver has accepted its opening, the others get only the resolution. An incident that no
instance has seen still fires first.

**Tests.** `TestReturningAlertmanagerGetsNoOpeningThatItsPeerHasPaged`.

**Cost.** Unrelated Alertmanagers must be separate receivers for each to see every past incident.

## A silence of one tenant muted another tenant's breach

**Found by** an independent tester (a model).

**How it showed.** A snapshot had one privileged pod of a silenced tenant, and one of another tenant on another node. Neither paged, and a webhook of
alerts got nothing.

**Cause.** A silence was matched against the tenants of the whole alert.

**Fix.** It is matched against each subject's own tenants. Subjects that an alert omits count as silenced only if the alert has one tenant.

**Tests.** `TestSilenceOfOneTenantDoesNotMuteAnothersBreach`.

**Cost.** A member of an incident stores up to 16 tenants. One with more is still matched by those of its incident.

## Slow refusals delayed other pages

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A webhook took 14 s to refuse each of 100 messages. The page of another cluster arrived after 97 s.

**Cause.** Only 16 first attempts run at once, however long they take.

**Fix.** A first attempt that is 250 ms old no longer counts against that limit, up to 256 in all.

**Tests.** `TestSlowRefusalsDoNotDelayLaterPages`.

**Cost.** A slow receiver gets up to 256 concurrent requests, and a crash can repeat as many. More than 256 slow refusals still delay later pages.

## A returning node paged for a resource that it had yet to publish

**Found by** an independent tester (a model), on a cell of three. [An earlier fix](ledger.md#a-bind-that-precedes-its-node-is-not-checked-partly-open) caused it.

**How it showed.** A node is deleted, a `bind` of one GPU commits, and the node returns with `gpu` only in `retained`. That is a critical `node-overcommit`, 1 of 0.

**Cause.** The earlier `bind` was evaluated against the 0 that stands for an unknown retained limit.

**Fix.** The request stays unchecked until the node publishes that resource or stops retaining it.

**Test.** `TestEarlierBindIsEvaluatedOnceRetainedResourceIsPublished` in `internal/engine/ledger`, and `test/model`.

**Cost.** Earlier commits cannot read a checkpoint with an `unchecked request` on a known node.

**Regression,** found by an independent tester (a model). If the node never published the resource, nothing alerted, and an `admitted` bind dropped the marks of requests that it did not raise.
The first `put_node` cannot tell the two cases apart, so it is now the warning `capacity-shrunk`, which pages only if it lasts. The same test shows both.

**Failed attempt** to remove the warning. Exempting the retained resource as that of a replaced node made the returning node `safe`. A node that never publishes it then had a critical finding without an alert or an activation.
Both have sent the same actions when that verdict is fixed, so no verdict is right for both. The attempt was not landed.

## A late opening of a group opened its page again

- **Found by** an independent tester (a model), by reading.
- **Symptom.** The request with a group's opening timed out, an update replaced that opening, and the group resolved. The receiver then acted on the first request, and the page stayed open for good.
- **Cause.** A late opening of an ordinary incident repeats an accepted `webhook-id`, because it is retried before the resolution. A replaced opening has a key of its own, and was never retried.
- **Rejected.** Keeping the failed request in the sender: a timeout is just what assigns the URL to another node. Never withdrawing an opening: a receiver that was down would get every update.
- **Fix.** The claim of a group's opening records the attempt in the webhook's cursor. Its acceptance, or a refusal by the receiver, removes it. What remains is sent again before the resolution, by whichever node delivers.
- **Tests.** `TestLateOpeningOfAResolvedGroupIsARepetition`, `TestRefusedOpeningOfAGroupIsNotRepeatedAfterItsUpdate`.
- **Cost.** About 200 bytes in the claim of such an opening, and no further commit unless it is refused. After timeouts, the resolution waits for one request for each opening that timed out.

## An earlier opening of a group followed its update with fewer tenants

- **Found by** the simulation, in 4 of 60 seeds of `TestGroupsThroughRandomFaults` (51, 54, 55 and 57 at that commit).
- **Cause.** A retry had loaded the opening and waited for its claim, while the other lane sent the update.
- **Fix.** A webhook's opening of a group takes its body when it is sent. Only two nodes, or the network, can still reorder the tenants.
- **Cost.** One more description of the group for each such request.

## A first cell paged a recurring breach twice

- **Found by** an independent tester (a model), in a recorded history of two cells: 1 of 1,655 pages had a second `webhook-id` with `:restored-TIME`, and nothing had been restored. One node without any fault shows it too.
- **Cause.** `mayBeResent` takes an action without a time, in the first ten minutes of its cluster, for one that an unknown predecessor may have had. A recurrence in its incident is then [sent once more](../pages-across-a-replacement.md).
- **Fix.** Such an incident has [a key of its own](brief-recurrence-in-an-empty-cell-had-no-page.md) from its opening on.

## A `cluster-unchecked` page stayed open after a failover

- **Found by** an independent tester (a model): 4 of 10 failovers during moves, with the store down, still had such a page after 135 s. There are two causes.
- **First cause, a delay.** A webhook gets one list every 30 s, and clusters share a list only if they share a restore. The list of a cluster that the failover had moved came after that of the new clusters, and after that of an earlier run of the command. In three traced runs no list for the cluster had been sent at the tester's timeout, and a run with a longer timeout closed its pages after 141 s. This stays, and the manual states it.
- **Second cause, for good.** Both cells of a slow move page, and only the sender resolves that page. If the sender is lost and the cluster is in another cell at the restore, no cell had a restore for that cluster. The owner's only list had the cluster's first report as `opened_before`, which precedes the page. With 7 s instead of 5 s between the store's failure and the cell's, 1 of 2 runs had three such pages after 230 s.
- **Rejected.** A list from the temporary instance: it does not know the owner's incidents, and a plain restore has the same bug. A list after every move: a cell that is cut off can page after it, and every move would cost a message.
- **Fix.** The term of a cell is the time of its grant, and every cell has the terms of the others. Once such a time is 90 s old, it becomes the `opened_before` of each current cluster that has a move, and the list is sent again. Nothing new is stored.
- **Tests.** `TestOwnerEndsThePageThatALostCellSentDuringAMove` in the simulation, and `TestOwnerEndsOnlyTheLostPagesOnceAnotherCellHasStarted` in `notify`.
- **Cost.** A cell that is added or grows also has a new term, so it causes the same lists, and for a week one query of each Alertmanager every 30 s.
