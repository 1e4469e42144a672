# Bugs of the ledger

## An abandoned checkpoint held its ledgers until a garbage collection

**Found by** `TestSeedReproducesRun`, after [a change to elections](nodes.md#a-leader-stepped-down-at-every-stall-of-its-majority) gave its third seed another course.

**How it showed.** Two simulations with one seed differed in 7 of 8 runs, and in none without the garbage collector. One ledger's file differed by a few bytes, and so did the pause after writing it. No verdict depends on that.

**Cause.** A ledger reuses no space while it has a frozen view. An abandoned checkpoint left its views to the garbage collector, whose timing then decided the order of later records.

**Fix.** The checkpoint releases each view that it will not write.

**Test.** `TestSeedReproducesRun`.

**Cost.** None.

## A raised limit gave no warning, or a second raise cleared it

**Found by** an independent tester (a model).

**Symptom.** An idle pool shrank from 160 to 80 and filled. After a stale republish of 160, further claims were `safe`.
Raising an inflated limit again resolved the incident, and raising an over-committed one ended the over-commit without a warning.

**Cause.** A baseline only ever rose, each raise overwrote the former limit, and only a rise of `used` was compared with the baseline.

**Fix.** An idle counter takes its limit as the baseline, and a raise that is taken back restores the earlier one. A further raise keeps the first one's
former limit. A republish that makes use above the baseline fit is `capacity-inflated`.

**Test.** `TestBaselineOfIdleCounterFalls`, `TestInflationOutlastsSecondRaise`.

**Cost.** Repairing an over-commit by a higher limit now warns once. Speed: not measured.

## A bind that precedes its node is not checked (partly open)

**Found by** a model, in a review of the documented limits.

**How it showed.** A `bind` on an unknown node was `safe` at any size. The node's first `put_node` was then only the warning `capacity-shrunk`, and with a `uid` it was `safe` too.

**Cause.** The first limit counted as a lowered one, and a first `uid` as a replacement whose pods are stale.

**Fix.** The ledger marks an unknown node on which a `bind` places a pod. Its first `put_node` is a `node-overcommit` if the pods do not fit, as a `put_pool` is evaluated for pending entries.
The pods of a snapshot, and `existing` or `admitted` ones, set no mark.

**Test.** `TestFirstPutNodeIsEvaluatedForEarlierBinds` in `internal/engine/ledger`, and `test/model`. The conformance case `node-first-published-below-usage` and `testdata/pods.txt` now expect `node-overcommit`.

**Cost.** A new checkpoint record, `unchecked request`, which earlier commits cannot read. A node that is deleted, gets a late `bind` and returns smaller now raises a critical alert.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

**Remaining.** The `bind` itself is still `safe`, and nothing alerts if its node is never published. A pinned limit cannot apply either, because only the node states the unit of the requests.
A limit of 0 was rejected: it is a false critical alert for every pod that fits. A true verdict needs a rule for unknown nodes. `TestOpenBugs` in `internal/engine/ledger` has the expected failure.

**Regression,** found by an independent tester (a model). The mark was one bit for the node, so any small or finished pod made the first `put_node` a critical alert for snapshot and `admitted` pods, and a resize set no mark. It is now kept by pod and resource, and ends with the pod. `TestFirstPutNodeBlamesOnlyLiveUncheckedRequests` shows it. Record 26 changed, so a checkpoint of the first fix that holds one no longer opens; no release wrote it.

## A child counter made a snapshot's larger device `capacity-inflated`

**Found by** an independent tester (a model), as a regression of [the baselines of named devices](#a-republish-raised-a-named-devices-limit-without-a-warning).

**Symptom.** A snapshot raised a device's limit from 80 to 160, and replaced its holder of 60 by one of 120. That warned if the device had a child counter, even an idle one.

**Cause.** A snapshot that adds all holders of a device is believed, since the device may have been idle in between. That test read only direct holders, so it excluded every parent.

**Fix.** It also reads the holders of the descendants.

**Test.** `TestSnapshotThatReplacesAllHoldersBelowDeviceIsBelieved` in `internal/engine/ledger` fails without the fix. `test/model` has the same decision.

**Cost.** A snapshot visits a raised device's descendants until it finds an earlier holder. A cell that replays such a snapshot from the log of an earlier commit keeps the stored verdict and disputes it.

Another independent tester (a model) found that an earlier holder of another resource caused the same warning. Only holders of the raised resource now count: `TestHolderOfAnotherResourceKeepsNoBaselineInSnapshot`.

A third tester (a model) found the same warning for [a holder from another device](#a-holder-from-another-device-made-a-snapshots-larger-device-capacity-inflated).

## Qualified and very large device amounts gave wrong verdicts

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| 160G of 100G was `safe`, or 10G of 100G an over-commit, if a slice or a share wrote `DRIVER/bandwidth` for `bandwidth`. | Kubernetes defines the two as one name, and the mapping did not. | The mapping removes the driver's own domain. |
| Twice 10P of 720P was an over-commit. | Thousandths were clamped to 2^63-1. | A pool states a name in whole units if one of its limits would be clamped. |

**Remaining.** A share of a capacity above 9.2P is stated in thousandths if it is allocated, or a snapshot is taken, while its pool has no slice.

**Test.** `TestScripts/pools` in `internal/source/kube/adapters`.

**Cost.** The agent now keeps each ResourceSlice in its encoded form. Not measured. A pinned limit or an exception must name a capacity without its driver's domain.

## Dropping a pool's devices one by one took quadratic time

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** Each of 10,000 devices is dropped by its own `partial` body while one is held. The cluster's next alert takes 24 s.

**Cause.** Each `put_pool` packed the remembered cost of every omitted device again.

**Fix.** The pool counts those costs by counter, and visits them only if a counter must be removed from them.

**Test.** `TestDroppingOneDeviceVisitsNoOtherFormerCost` in `internal/engine/ledger`.

**Cost.** One map for such a pool. A `put_pool` still visits each charged counter that only omitted devices consume.

## An entry in a pool without UUIDs took none from a later `put_pool`

**Found by** an independent tester (a model), as a lead.

**How it showed.** An entry is pending in a pool whose devices have no UUID. A `put_pool` lists its device with a UUID, and another claim takes that UUID under another name. The `device-conflict` is `safe`. The same holds for an entry that was already a hold.

**Cause.** To save memory, the UUID tracker records no entry of such a pool, so it had none to identify.

**Fix.** When a pool gets its first UUID, the tracker reads that pool's claims from the ledger and records them.

**Test.** `TestEntriesTakeFirstUUIDsOfTheirPool` in `internal/engine/ledger`. `test/model` no longer knows such pools.

**Cost.** That `put_pool` waits for the shards and visits the pool's claims. Their records are not reserved in advance, so it can take a ledger past `limits.ledger_bytes`. No format changes.

**Regression,** found by an independent tester (a model). Each return of a pool's only UUID visited its claims again. A pool that has had one now stays recorded until it is deleted: `TestReturningUUIDVisitsNoClaim`.

## A first definition with a `uid` hid a breach

**Found by** two independent testers (models), one on a cell of three and one through the agent.

**How it showed.** 120 of 80 are charged before a device's first `put_counter`, or a pod is bound before its node is published for another tenant. With a `uid`, the definition is `safe`, and the critical finding never pages.

**Cause.** A first `uid` counted as a replacement, whose holders and pods are a predecessor's.

**Fix.** An undefined device that gains a holder outside a snapshot is marked, and its first definition replaces nothing. A node marks the pods that a `bind` places while it is unknown, and its `uid` does not exempt those from its dedication. The pods of a snapshot stay exempt.

**Test.** `TestFirstDefinitionWithUIDHasNoPredecessor` in `internal/engine/ledger`, and `test/model`.

**Failed attempt.** Taking no first definition for a replacement raised false alerts when the agent starts between a machine's deletion and its return (`TestScripts/cards`). So holders that only a snapshot has stated stay exempt.

**Cost.** Tracker table 12, which earlier commits cannot read.

**Regression,** found by an independent tester (a model). The mark outlasted the holder that set it. It now counts only while a holder is as new: `TestDeletedHolderLeavesSnapshotHoldersExempt`.

## An alert storm took nodes past their memory limit

**Found by** CI.

**How it showed.** `TestLargeInput/AlertsWithLongNames` killed two nodes at 3 GiB, now and then, on 32 cores.

**Cause.** `GODEBUG=gctrace=1` showed a live heap of at most 700 MiB, and heaps of up to 2.3 GiB before a collection: it was garbage that grew.
The GC tuner allowed 112 MiB of headroom for each core, 3.5 GiB here, so only the runtime's limit stopped the heap. That limit is soft, omits the
executable, and was equal to `--memory-limit`. Also, a step counted each bind as 64 bytes whatever its names, so one step could build 16,384 large alerts.

**Fix.** The headroom is at most a sixth of `--memory-limit`, and the runtime's limit is a sixth below it. A bind or allocation with over
512 bytes of names counts with its real size.

**Test.** `TestHeapGoalStaysFarBelowTheMemoryLimitOnManyCores`, `TestRuntimeLimitLeavesRoomForTheLedgers`, `TestStepCountsTheBytesOfLongNames`.

**Cost.** More collections at top load on a node with under 672 MiB for each core. The speed was not measured.

**Later.** Once snapshots reported `unallocated-claim`, `ConditionsNearTheLimit` peaked at 2.7 GiB: one growing buffer had each subject twice. With chunks, and each subject once, it peaks at 2.0 GiB.

## `--history-size` left out the control log

**Found by:** an independent tester (a model).

**How it showed:** with a limit of 64 MiB and 1.2 million alerts, the log took 766 MiB.

**Cause:** the volume that decides when checkpoints are written and expire counted only the action logs, and alerts are in the control log.

**Fix:** the volume includes the applied control entries.

**Test:** `TestLogVolumeIncludesTheControlLog`.

**Cost:** under many alerts, checkpoints come sooner and the history is shorter. Not measured.

## Descriptions omitted or understated holders

Found by an independent tester (a model).

**Symptom.** The alert of a snapshot named none of its claims. A claim with three devices of 20Gi had 20Gi at risk. `release-in-use` showed a pod as granted at version 0.

**Cause.** Every holder with the alert's version was dropped, although the change names at most one. Equal lines were merged. The version 0 of a pod that
only lists a claim was printed as an action, and findings dropped such pods.

**Fix.** A holder is dropped only if it is the single one that an action other than a snapshot added. Lines of one subject are all kept, with the device if
a claim has several. A holder without a version, as in alerts that 0.1.0 stored, reads "In use by", with no action.

**Tests.** `internal/alerting/display/holders_test.go`.

**Cost.** The text of descriptions changes. No format changes.

## An incomplete pool lost its dedication, and kept withdrawn devices

**Found by** an independent tester (a model). The manual had listed the first as a limit.

**Symptom.** A driver recreated the unlabelled slice of a dedicated pool first. A foreign claim in that interval was `safe`, and one that had been reported alerted again.
Separately, allocating a device that an updated slice had withdrawn was `safe` until the pool was whole.

**Cause.** A `put_pool` could not say that its tenant was unknown. And the agent took every loss of devices in an incomplete pool for a missing slice.

**Fix.** `put_pool` has the field `provisional`, with which an empty tenant keeps the ledger's. The dedication ends once the pool is whole without a label, or when the label is removed from a stored slice.
A slice that is updated in place now drops the devices that it omits.

**Test.** `TestScripts/pools` in `internal/source/kube/adapters`, and the generator of `test/model`.

**Cost.** One more field in the action format. If a driver ends a dedication by a republish, it lasts until that republish is complete.

## Nodes and quotas compared a pod with an intermediate state of its transaction

**Found by** a fixer (a model), as the remainders of two earlier fixes.

**How it showed.** A transaction that adds an `existing` pod, and binds and unbinds another, is a false `node-overcommit`. An `existing` pod that it unbinds again hides `capacity-shrunk`.
If a transaction or snapshot restates or removes a pod before its node's new unit, a quota at 6 of 4 is `safe`, or an unchanged excess alerts.

**Cause.** A shard marks a counter as charged when a `bind` exceeds the record that it replaces, and never takes the mark back. A `put_node` converts only the records that are still live.

**Fix.** The router logs the pods that an action changes. If it changes one twice, or a unit after a pod, the marks are computed again at its end, from each pod's first and last state in the final units.

**Test.** `TestTransactionBlamesOnlyRequestsThatStayRaised` and `TestQuotaConvertsPodsThatChangeBeforeTheirNode` in `internal/engine/ledger`, and `TestRepeatedChangesMatchModel` in `test/model`.

**Cost.** 48 bytes for each `bind` and `unbind` of a transaction while it is routed, and for each pod under a `put_quota` that a snapshot removes. The second comparison waits for the shards. Speed is not measured. No format changes.

**Regression,** found by an independent tester (a model). A pod that was bound, adopted and lowered in one transaction was `quota-exceeded`. It is now compared with its requests at the adoption: `TestTransactionLowersAdoptedPod`.

## One large device made checkpoints fail

**Found by** an independent tester (a model).

**Symptom.** A held device with a 512-byte name consumed 270,000 counters, and a republish repriced them all. Its ledger could then not be written.

**Cause.** The device's record repeated its name and the actor for each counter, and so exceeded the 256 MiB limit of a chunk.

**Fix.** Each republish is a record of its own, so a chunk can end between them.

**Test.** `TestRepricedDeviceDoesNotMultiplyChunkSize`.

**Cost.** A new checkpoint record. Speed: not measured.

## An own counter above 9.2P alerted below its limit

**Found by** an independent tester (a model).

**How it showed.** 9Pi of a 10Pi pool raised a critical `counter-overcommit`.

**Cause.** The limit was clamped to the largest amount in thousandths.

**Fix.** Such a limit is omitted and the coverage says so, as for a quota.

**Test.** `TestOwnCounterOmitsALimitThatOverflowsInThousandths`.

**Cost.** A real excess of such a limit is not checked.

## An exception that was added after the alert did not cover its finding

**Found by** an independent tester (a model).

**How it showed.** Further actions were `safe` under the exception, but the finding lacked `excepted`, and `status --exit-code` stayed at 1.

**Cause.** The ledger marked a condition as excepted only when it began.

**Fix.** Each change of a condition, of the configuration or of the exceptions in force compares them again. A finding needs an exception
for each rule that was violated. A reported condition keeps its actor until a second actor violates it.

A first version also accepted an exception of the finding's rule alone. A tester showed that one of `unallocated-claim` then gave exit code 0 during a `release-in-use` incident.
A second matched an exception of `release-in-use` against the pod's namespace instead of the claim's.

Incidents do not change: a reported condition is not activated again when its exception ends, so its incident must stay open. The incident tracker therefore leaves
`unsuppressed_count` out of the excepted findings.

**Tests.** `late_exception_test.go` in `internal/engine/ledger`, and `TestLateExceptionHidesNoStandingFinding`.

**Cost.** A reported condition is larger by its actor's name. One from an earlier commit's checkpoint, or from release 0.1.0, has no actor, so only an exception without
`actor` covers it. The status has the further field `unsuppressed_count`.

## A ledger panic erased the frozen charges

**Found by** a review of the documents (by a model).

**How it showed.** With an injected panic, the next snapshot charged a held device at its lowered cost, and 120 of 80 was `safe`.

**Cause.** A panic leaves the ledger half changed, so it was discarded.

**Fix.** The node remembers the step, reloads the cluster from its checkpoint and replays it. That step then skips the ledger, which waits for a snapshot.

The first fix still discarded the ledger after a panic in that snapshot, in a new epoch's first step or in a change of the configuration, and in `plimsoll check`.
Those steps are now skipped in the same way, and a ledger that waits gets its configuration with the snapshot. `check` cannot replay, and leaves the rest of the cluster `unchecked`.

**Test.** `TestFrozenChargesOutlastALedgerPanic`, the three `TestFrozenChargesOutlastAPanicIn` tests, and `TestEmptyLedgerDoesNotReplaceOneThatCannotBeReplayed`.

**Cost.** Each panic costs a replay of that cluster on every node. An export that meets a step unknown to its node fails once.
If the ledger's own contents make every snapshot panic, the cluster stays unchecked until an operator deletes it.

## Two names were merged, and one was split

**Found by** an independent tester (a model).

**How it showed.** Pods whose names differed in a lone surrogate counted as one, so an over-commit was `safe`. `c` and `c@1` were both live, and `c` paged again and again.

**Cause.** The JSON decoder replaces such an escape with U+FFFD. Retirement compared epoch numbers, which are 1 for both.

**Fix.** Such a name is refused as invalid UTF-8. Every epoch but the last in order is retired.

**Test.** `TestLoneSurrogateIsRefused`, `TestExplicitFirstEpochRetiresTheNameWithoutSuffix`.

**Cost.** Not measured.

## A holder from another device made a snapshot's larger device `capacity-inflated`

**Found by** an independent tester (a model).

**Symptom.** A snapshot raised a named device from 40 to 80, and replaced its holder by one that had charged another device. That warned, although the device may have been idle in between.

**Cause.** `hasOnlySnapshotHolders` asked whether a holder existed before the snapshot, and not what it charged then.

**Fix.** A holder counts as an earlier one if its former record charged the resource on the device or a descendant. The parents from before the action decide that. With the present parents, a snapshot that deletes or detaches the holder's former child counter would hide a real raise.

**Test.** `TestSnapshotKeepsBaselineOnlyForFormerHoldersOfDevice` in `internal/engine/ledger`. Its three safe cases fail without the fix, and its five violations alert with and without it. `test/model` has the same decision.

**Cost.** A snapshot that raises a device decodes its holders twice. No format changes. A replay of such a snapshot from an earlier commit gives another verdict.

## A republish raised a named device's limit without a warning

**Found by** two independent testers (models), one on a cell of three and one through the agent with a HAMi card.

**How it showed.** 60 of 80 are charged. A `put_counter` raises the limit to 160, or omits it. 60 more are `safe`, with no finding.

**Cause.** Only the counters of pools had baselines.

**Fix.** Each resource of a `device` has one, by the same rules, and an omitted limit counts as raised. A limit that follows 0 or comes with a new `uid` is believed.

**Test.** `TestNamedDeviceHasBaseline` in `internal/engine/ledger`, and `test/model`.

**Cost.** Tracker table 11, which earlier commits cannot read. It has a record only while a limit that changed in use stays in use. A card that is rightly enlarged in use warns once.

**Regression,** found by an independent tester (a model). A corrected memory label under KAI fractions, and a node that gained a GPU, were `capacity-inflated`.
A raise is now believed if its action also raises an earlier charge, or if the limit counts devices in `micro`. `TestDerivedDeviceLimitHasNoBaseline` shows it.
Raising HAMi's split count or scaling under running pods still warns once, because it is the same republish as a wrong one.
The same tester found that a snapshot of a parent, or a first `uid`, still reset the baseline: `TestBaselineOutlastsSnapshotOfParentAndFirstUID`.

**Second regression,** found by another independent tester (a model). Any growth of one charge made a whole raise believed and erased an earlier one, and each raise visited all holders.
The charge must now rise in proportion, no earlier raise may stand, and only the changed holders are read. `TestOnlyProportionalRepricingIsBelieved` shows the verdicts; the cost has no test in the repository.

**Remaining.** A wrong raise that comes with a proportional charge is believed (`TestOpenBugs`), because a corrected label sends the same action.

## Own rules and fleet limits do not see a GPU scheduler's resource

**Found by** an independent tester (a model).

**Symptom.** An own rule or a fleet limit names a resource such as `nvidia.com/gpumem`. Pods that request it are `safe`, and a coverage gap names the resource.

**Cause.** Both read the `requests` of a `bind`, and the ledger compares each of those with the node. The node does not publish such a resource, so stating it would make every correct pod a `node-overcommit`.

**Fix.** `bind` has a second list, `uncharged_requests`. A tracker table keeps it, so the record of a pod and its hot path are unchanged. A request that a claim serves stays out, since a fleet limit with `resource` and `pool` would count it twice. The tests are in `uncharged_requests_test.go` of `internal/source/kube/adapters`, and `test/model` generates the field.

**Test.** The expected failure `TestOpenBugOwnRuleMissesRequestOfGPUScheduler` in `internal/source/kube/adapters`.

## A quota that was created over existing pods in a lost window broke `quota-exceeded`

**Found by** an independent tester (a model).

**How it showed.** A quota of one pod was created over two pods while the agent was down, and the history was compacted. The snapshot alerted and paged.

**Cause.** A pod is charged only once a quota exists, so the snapshot's charges were new to the ledger.

**Fix.** A snapshot marks a pod's charges as `existing` if its `creationTimestamp` precedes that of each of its quotas and its spec was never updated. Commits are judged as before.

**Test.** `TestSnapshotBlamesNoUnchangedPodThatPrecedesItsQuota`.

**Still open.** The false alert remains for a pod that also has an older quota (`TestOpenBugSnapshotBlamesPodForItsSecondQuota`), was updated, or was created in the quota's second,
and for claims, Capsule's quotas and a key that is added to a quota. `existing` applies to a whole holder, and most of these objects do not show which change came first.
Exempting every limit that is new in a snapshot was rejected, because it would hide a quota that was created and then really exceeded in the window.

**Cost.** None.

## Release and allocation in one transaction dropped a frozen charge

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A held device is repriced to 0, and its claim is released and allocated again while its pod runs. 120 of 80 then reads `clear`.

**Cause.** `release-in-use` takes the pair as a restatement, but the owner freezes the new cost.

**Fix.** The router looks ahead in a transaction. A claim in use loses no device to a change that a later `allocate` of it follows, so that one restates it. This also covers an `allocate` that drops an entry which a later one adds again, a device that the pool omits, and the frozen UUID.

**Test.** `TestReallocatedClaimInUseKeepsFrozenCharge`, `TestReallocatedClaimInUseKeepsUUID` and `TestReallocatedClaimWithoutPodTakesPublishedCost` in `internal/engine/ledger`. The generator of `test/model` now releases claims before it allocates them.

**Cost.** A transaction with several claims keeps a map of them while it is routed. Not measured.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

**Regression,** found by an independent tester (a model). A share that was released and allocated again as `exclusive` stayed a share, which hid a `device-conflict`, because restating keeps the kind of a hold. The removal now takes effect for a device whose kind of hold changes. `TestReallocatedClaimInUseTakesNewKindOfHold` shows it.

## Repeated allocations and shares under a former name took quadratic time

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A transaction that allocates a claim in use 4,000 times delays its cluster by 9.5 s, and 10,000 shares that state a capacity's former name by 7.5 s.

**Cause.** Each `allocate` carried the entries of all earlier ones. Each share visited the others to derive the rename.

**Fix.** Only the devices from before the transaction are carried, since no pod has used the others. [Renames are recorded](kubernetes-checks.md#a-share-that-raced-the-rename-of-its-capacity-was-not-charged).

**Test.** `TestRepeatedAllocationsCarryNoIntermediateDevice` in `internal/engine/ledger`.

**Cost.** None.

**Remaining.** Each such `allocate` still costs the entries that the claim had before the transaction.

## Recreating Koordinator's Device resurrected capacity

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A Device was deleted, and created again with twice the memory for the same held GPU. 100Gi of 80Gi was `safe`.

**Cause.** The card's `uid` contained the Device's, so the card counted as replaced.

**Fix.** A GPU with an `id` has only that as its `uid`. Other devices keep the Device's UID, because their `id` need not differ between machines.

**Test.** "Koordinator's GPU is the same in a Device that is created again" in `TestScripts` fails without the fix.

**Cost.** A new mapping version, and so one snapshot at the upgrade, in which each such GPU counts as replaced.
A raise that stands at that upgrade is therefore believed.

**Still open,** found by another tester (a model): other devices still count as replaced. See "RDMA device is enlarged" in `internal/source/kube/adapters/testdata/open-bugs.txt`.

## A value that left the store ended a charge

**Found by** independent testers (models), on a real API server.

| Trigger | Symptom |
|---|---|
| A client reset the status of a pod that was created with `spec.nodeName`, or whose `managedFields` were cleared | A later over-commit of the node was `safe`. |
| A container's status omitted its CPU or memory while a resize was pending | The same |
| A PodGroup of Volcano or KAI was deleted before its pods | A later excess of the queue was `safe`. |
| A node lost the label `nvidia.com/gpu.memory` under KAI's shares in MiB | A later over-commit of the card was `safe`. |
| A claim was deleted in use | The pod's next commit alerted again, because it listed the claim by name instead of by UID. |

**Cause.** The mapping was a function of the stored objects, and in each case they no longer held the fact. Two earlier fixes looked for other evidence in the object, and found none for these.

**Fix.** An index of the mapping can be retained: a key keeps its last value while it has readers and no publisher. Only such values are history, so there are normally none.
The lease's cursor stores them, and a successor sends the same actions. A value is taken from before the commit, because later ones depend on the order of evaluation.

An independent tester (a model) showed that a first version kept the CPU of a waiting container after its decrease, which was a false `node-overcommit`. A status without any resources is now restored only for a running container.

**Remaining.** The lease holds 1,536 bytes of values, and a coverage gap says when they are nearly used up. A value that was removed before the agent's first start, or in a lost window, is unknown:
no object shows it, which `TestOpenBugStatusResetBeforeFirstStartEndsCharge` has as an expected failure.

**Test.** Nine scripts of `TestScripts` (`pod-status`, `queues`, `cards`) in `internal/source/kube/adapters`, which fail without the fix; `TestRetainedValuesAreBoundedAndKeepTheOldest`;
and three cases in `test/kubernetes/testdata/cases`. The property test of restarts now draws such commits and compares the history too.

**Cost.** A new mapping version, so an upgraded agent sends one snapshot. The limit of a lease's cursor rises from 1,024 to 4,096 bytes, so cells must be upgraded before agents.
The agent keeps one more entry of `managedFields` for each admitted pod, and index values for each pod that was resized or created with its node. With the other changes to the mapping,
`BenchmarkLoad` went from 1,679 to 2,065 bytes of heap a pod (one run each). Its pods have no `managedFields`, so each also has an index value. Speed was not measured.

## A rename with a new unit, or after an empty pool, dropped a charge

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A republish renames a counter and omits a held device. 120 of 80 then reads `clear`.

**Cause.** `haveEqualScales` rejects the rename, and `findRenames` sees only devices that are still available.

**Fix.** A rename converts what it moves. A pool remembers the costs of the devices that it omits, on the charged counters that lose their limit or their devices, so a device that returns shows the rename. Matching counter names alone was rejected: an unrelated card would inherit the charge.

**Test.** `TestChargeOfOmittedDeviceFollowsRename` and `TestUnrelatedDevicesInheritNoChargeAfterEmptyPool` in `internal/engine/ledger`. `test/model` covers the empty pool, but has no units for pools.

**Cost.** A new checkpoint record, `former cost`, which earlier commits cannot read. It is written only while the last `put_pool` had no limit or no device for a charged counter. Each `put_pool` visits those records, and one that omits or reorders devices builds two maps of its size. Not measured. A replacement card that reuses the device names of a withdrawn one now inherits its charge after an empty pool too.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

## A renamed counter set resurrected capacity

**Found by** an independent tester (a model). The manual had listed one form as a limit.

**Symptom.** A 1.34 driver used one counter set name in several slices. After it replaced a slice without a held device, or added a second slice beside a repriced one, 120Gi of 80Gi was `safe`.
Withdrawing a held card put its charge on the remaining one, which raised a false critical alert.

**Cause.** Such a set is named after its slice, so its counters change names. The ledger charged a new name only for listed devices, at their published cost, and kept the old charge too.

**Fix.** No function of the stored slices gives a stable name, since any slice name or device can go. So the ledger recognizes the rename: a known device consumes a new counter instead of one that
is no longer listed, and the names differ only in the first path segment. Every frozen charge and the baseline then move. The agent drops an old slice's set as soon as a newer slice lists one of
its devices, and states an incomplete pool of this kind partially, so that the ledger keeps the devices of slices that have not returned yet.

**Remaining.** A set that keeps no device name cannot be matched. The agent states a coverage gap for such drivers.

**Test.** `TestScripts/pools` and `TestRestartWithReusedCounterSetNameKeepsChargeOfDroppedDevice` in `internal/source/kube/adapters`. The generator of `test/model` now renames counters,
and found that the first version's evidence depended on the order of device indexes, which a checkpoint does not keep.

**Cost.** A `put_pool` compares the counter names of each device once more, and one that renames visits all devices of its pool. Not measured.

## A counter that was renamed in two republishes lost its charges

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A driver renames `a/memory` to `b/memory` and drops a held device. If one `put_pool` changes the devices and another the counter, 120 of 80 is `safe`.

**Cause.** A rename was inferred only from one body in which a device changes its counter and the old one is dropped.

**Fix.** The pool remembers that its devices have replaced a charged counter by an unused one, and moves the charges once only the new one is listed. A `partial` body also accepts a counter that an earlier one dropped.
While both counters are listed they can be two cards, so an over-commit during that time alerts at the second `put_pool`.

**Test.** `TestChargeFollowsRenameInTwoSteps` in `internal/engine/ledger`, and `test/model`.

**Cost.** Checkpoint record 27, which earlier commits cannot read. A `put_pool` compares its devices once more. A replacement card that takes over partition names in two steps now inherits the charge, as it does in one.

**Regression,** found by an independent tester (a model). One partition name that moved to another card counted as a rename, a false alert when the first card failed. It now counts only if no listed device keeps the old counter: `TestMovedPartitionNameRenamesNoCounter`. So a rename that changes the devices in several bodies, while both counters are listed, is still missed.

**Failed attempt** for that remainder. The rename was recorded when the last listed device left the old counter, even if the new one was in use. That fixed the expected failure.
But a failed card whose free partition name passed to a card in use then moved its charges there, a false critical `counter-overcommit`. The attempt was not landed.
Remembering that the new counter was unused at the first step would only narrow this: a new card that takes over the names one by one sends the same actions as the rename.

## Undoing a retirement while switching a rule on left a critical finding without an incident

**Found by** an independent tester (a model).

**How it showed.** `capacity-shrunk` or `release-in-use` was violated in a retired cluster while the finding's rule was off. One configuration undid both, and nothing paged.

**Cause.** The tracker left a rule that was off to the ledger, which had announced the condition already. It also ignored the findings that `release-in-use` has while `unallocated-claim` is off.

**Fix.** The tracker reviews such a rule too if the retirement, or the mode `record` of a rule that shares its condition, ends with it. It counts those findings.

**Test.** `TestFindingPagesIfItsRuleIsSwitchedOnAsARetirementIsUndone`.

**Cost.** None.

## A change of unit was missed across a withdrawal, and below a parent

**Found by** two independent testers (models), first as leads.

**How it showed.** 6 of 4 is `safe` if a node withdraws or retains a resource, or a counter is deleted, before it returns in a finer unit. The same holds if only a parent counter states the unit.

**Cause.** A definition was compared only with the one directly before it, and converted only its direct holders. A retained limit kept its number under a new unit, which reads as a change of display.

**Fix.** Nodes and named counters remember the unit of a resource in use. A retained limit is converted. A parent converts the descendants that state nothing of the resource.

**Test.** `TestChargesFollowUnitAcrossWithdrawal` and `TestWithdrawnParentConvertsItsChildren` in `internal/engine/ledger`.

**Cost.** Tracker table 13, which earlier commits cannot read. Withdrawing a charged resource of a counter visits its holders.

**Remaining.** A node that stated no unit before the withdrawal has none to convert from.

## Only pools converted their charges to a new unit

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** 6 of 4 is `safe` after a change to a finer unit, and 2 of 4 alerts after one to a coarser unit.

**Cause.** Shares of a `uuid`, named counters and nodes have no conversion.

**Fix.** A `put_node` converts the records of its pods, so quotas, fleet limits and `ungranted` see the same amounts. A `put_counter` converts its direct holders. The shares of a `uuid` are converted when they are summed.

**Test.** `TestChargesOutsidePoolsFollowChangedUnit`, `TestConvertedPodCountsForQuotaAndFleetLimit`, `TestSharesOfUUIDFollowChangedUnit` and `TestFirstStatedUnitConvertsNoCharge` in `internal/engine/ledger`.

**Cost.** A `put_node` that changes a fractional unit waits for the shards, and a `put_counter` decodes the former definition. Not measured. No format changes.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

**Remaining.** A quota or a parent counter sums amounts in two units until all its nodes or children have changed, so a source should change them in one transaction or snapshot.
Such a sum [no longer gives a wrong verdict](quota-sums-two-units.md).

**Regressions,** found by an independent tester (a model). A pod or holder that a transaction restated in the new unit before the definition was converted again. What the same action has changed is no longer converted, so it must be in the new unit. `TestChargesOutsidePoolsFollowChangedUnit` shows it; its earlier case in the former unit was changed. A quota also compared its use across the two units, and now leaves the conversion out: `TestQuotaComparesUseInOneUnit`.

**Failed attempt** for parent counters. Each child's use was converted to its parent's unit if both stated one. That found 6 of 4 across separate changes.
But a unit that changes while its limit keeps its number changes only the display, and the stored definitions do not show that: a child that was relabelled before its parent made 6 of 80 a false `queue-exceeded`.
Rounding each child up also made twice 300m exceed a limit of 1. A fix needs a stored scale for each account, and for a quota one for each pod. The attempt was not landed.

## A change of unit within a transaction panicked the ledger

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** One transaction allocates a device, changes the unit of a counter that stays over its limit, and drops that entry. Later actions are `unchecked` until a snapshot.

**Cause.** `ConvertCounter` leaves the charge that raised the counter in the old unit, so its removal does not clear it, and the evidence reads a freed entry.

**Fix.** The charge that raised the counter is converted too. The use from before the action is derived from the converted charges, because their rounding otherwise counted as a raise, which was a false alert.

**Test.** `TestTransactionChangesUnitOfOvercommittedCounter` in `internal/engine/ledger`.

**Cost.** A change of unit visits the holders of its pool once more.

## Unquoted names changed in a cell map and a token file

Found by a developer (a model), who looked for the configuration's former mistake in the other YAML files.

**Symptom.** A node with `clusters: [007, 1.10, no]` in its cell map served the patterns `7`, `1.1` and `false`. A token's clusters changed in the same way.

**Cause.** The library guesses each scalar's type, and then formats it again for a string field.

**Fix.** `base/strictyaml` quotes the scalars first. Refusing them would have broken files with `name: 1`, which were read correctly.

**Tests.** `TestReadFileKeepsTextOfUnquotedNames`, `TestReadTokenFileKeepsTextOfUnquotedClusters`.

**Cost.** Each file is parsed twice. Not measured.

## Over-commits after a republish had quadratic cost again

Found by a tester (a model), with the reproducers of release 0.1.0.

**Symptom.** A pool drops 30,000 held devices, and 30,000 further allocations over-commit it. `check` took 21.6 CPU seconds, where release 0.2.0 takes 1.3.

**Cause.** To find its uncertainty, each violation searched all republished devices of the pool for one with an inferred rename.

**Fix.** The pool counts those devices. The input takes 1.3 CPU seconds again, with the same output.

**Test.** `TestNoInputHasQuadraticCost/OvercommitsAfterARepublish` has this input. It reached its timeout of 60 s only on an overloaded machine.

**Remainder.** A pool with an inferred rename needed [a further fix](inferred-rename-has-quadratic-cost.md).
