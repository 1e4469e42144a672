# Bugs of upgrades

## The agent's upgrade alerted again on standing violations

**Found by** an independent tester (a model).

**Symptom.** The first snapshot of an upgraded agent violated `counter-overcommit`, `network-unprotected` and `quota-exceeded`, though no object had changed.

**Cause.** The new agent restates shares in thousandths, states the ingress of each pod, and states a quota as a named counter instead of by tenant.

**Fix.** Shares are converted with their unit. A reported pod whose ingress becomes `open` is not a new one.
The quota is not fixed: its subject changes, and the ledger cannot tell which named counter replaces which part of a tenant's sum.

**Test.** `TestSharesFollowRenamedCapacityAndChangedUnit`, `TestStatingIngressOfReportedPodIsSafe`.

**Cost.** Not measured.

## A converted incident had different descriptions on different nodes

**Found by** an independent tester (a model).

**How it showed.** After the upgrade from release 0.1.0, its "At risk" lines depended on the node.

**Cause.** A node that had the incident in its checkpoint kept the old text. One that replayed the alert used the present wording.

**Fix.** The replay gives the old text.

**Test.** `TestReplayKeepsTheDescriptionOfTheOldRelease`.

**Cost.** None. Incidents that are converted already keep their text.

## The first actions after an upgrade could not be exported

**Found by** an independent tester (a model), as a lead. It repeated on three real nodes with a source that sent during the upgrade.

**How it showed.** `export` without `--from` left out the first actions that the new release had evaluated, or gave 404 if there were no others. With `--from` it gave 410.

**Cause.** An export replays from a checkpoint of today's format. The first one froze each cluster some time after the pipeline had started.

**Fix.** After a migration, the first checkpoint freezes all clusters before the pipeline's first step.

A second tester (a model) then showed that this checkpoint was deleted two checkpoints later, as too close to that of 0.1.0, from which no export can start.
The history now keeps the first usable checkpoint after a legacy or partial one.

**Tests.** `TestExportStartsAtTheUpgrade`, which failed in five of five runs without the fix, and `TestHistoryKeepsTheFirstCheckpointFromWhichAnExportCanStart`.

**Cost.** That checkpoint holds a view of every ledger until it has written it. If it fails, as on a full disk, the history starts at the next one.

## `check` reads a violation in an export of 0.1.0 as `safe`

- **Found by** an independent tester (a model): 8 of 1,200 random exports differed.
- **Symptom.** A republish drops a capacity of a shared device, and a claim in use is allocated again without that amount. The cell's verdict was `release-in-use`. `check` says `safe`, and exits with 0.
- **Cause.** `evaluateClaimChange` requires a loss against `change.charged` under `IsLegacy` too.
- **Attempt.** With the condition `isLive && (isLegacy || change.after.findLostDevice(change.charged) != "")`, the script passed twice and its control once.
  It did not land for lack of time: it had no regression test, neither the existing tests nor the random exports were run with it, and it also affects the replay of 0.1.0's logs.
- **Test.** `export_of_release_loses_violation.py` is the expected failure.

**Fixed later** with that condition, under the gate `ResizedShares`. `TestFirstFeatureVersionReportsTheLossOfAWithdrawnAmount` replaces the script. The random exports were not run again.

## Across the upgrade, a node's first `put_node` is only a warning (open)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A pod is bound under 0.1.0, and its node is first published after the upgrade, too small for it. That is `capacity-shrunk`, as in 0.1.0, and not the critical `node-overcommit`.
- **Cause,** from reading the code. [The verdict](ledger.md#a-bind-that-precedes-its-node-is-not-checked-partly-open) needs `unchecked request` records. A checkpoint of 0.1.0 has none, and `internal/migrate/ledgerv2` adds none.
- **No code was tried,** for lack of time. Marking every pod of an unknown node would include those of a snapshot, which has caused false critical alerts before.
- **Test.** `upgrade_demotes_overcommit_of_unpublished_node.py` in `test/knownbugs` is the expected failure.

## State of release 0.1.0 can hide a later violation (open)

**Found by** an independent tester (a model).

**How it showed.** Under 0.1.0 a pool's limit fell while it was idle, and devices were allocated. After the upgrade, a raise back to the old limit gave no
`capacity-inflated`. Under 0.1.0 a namespace that was reported as unprotected passed to another tenant. After the upgrade its first pod raised no alert.

**Cause.** 0.1.0 kept the old baseline and the mark of the namespace, and the migration copies both.

**Fix.** None is possible from the stored state. A limit that fell under live charges leaves the same record, and raising it again is correct, so lowering
every baseline would raise false alerts. The mark has no owner, so clearing it would repeat the alert of every namespace that never changed hands.
The baseline corrects itself once the counter is idle, and `findings` lists the namespace.

**Test.** `legacy_state_hides_violations.py` in `test/knownbugs`, an expected failure.

### Further cases

Another independent tester (a model) ran cases of `test/kubernetes/testdata/cases` with an upgrade in the middle. No fix was attempted. The cause is
inferred: `migrate/ledgerv2` copies what 0.1.0 recorded, and the new agent's snapshot does not replace what a holder has frozen.

| Case | Under 0.1.0 | After the upgrade | What cannot be known |
|---|---|---|---|
| `adopted-pod-on-node-dedicated-to-another-tenant` | A namespace with pods got its first tenant label | The pods keep no tenant, so dedicating their node to another tenant is `safe`. The old `namespace-takeover` incident stays open. | Whether the namespace's present tenant was its first, which adopted the pods, or a later one that took it over |
| `added-slice-with-same-counter-set-name-drops-frozen-charge` | A second slice reused a counter set's name | 120Gi of 80Gi is `safe` | Which slice's set a charge under the earlier name belongs to |
| `safe-counter-set-name-becomes-unique-again` | The same | A false critical `counter-overcommit` | The same |
| `renamed-gpu-is-allocated-to-second-tenant` | A held GPU was renamed | A second allocation of it is `safe` | Which present device the held name was: the API server no longer lists that name |
| `safe-large-counter-is-clamped` (no control run) | A charge of 10P was clamped | A false critical `counter-overcommit` | The charge at the allocation: every larger amount was stored as the same one |

The stored ledger and a snapshot both show only the present, and each missing fact is about the past. Deriving the charges and tenants again from the snapshot
would mend these cases. It would also erase every frozen charge and tenant that rightly differs from the present objects, and so hide the violations that freezing
exists to catch. Each case concerns pods or claims from before the upgrade.

**Test.** `legacy_pod_keeps_no_tenant.py` in `test/knownbugs` is an expected failure for the first case. The others have none.

A narrower repair of the first case was considered, and not implemented: adopting each pod without a tenant into its namespace's present owner at the upgrade.
It is right if that owner was the first. After a takeover it gives the first tenant's pods to the second and clears a true `namespace-takeover`, and both histories leave the same `pod` and namespace records.

## A rehearsal of the upgrade pages the real receivers (open)

- **Found by** an independent tester (a model).
- **Symptom.** A backup of a fleet's cell was restored with the new release while the fleet still ran 0.1.0. The trial paged `cluster-unchecked`.
- **Cause.** Release 0.1.0 has no digests in `/readyz`, and such a reply counted as none.
- **Failed attempt.** A ready node without digests at the cell's servers made the restore a trial. Another independent tester (a model) showed that any node outside a fleet at a former address
  then silenced a real restore. It was reverted, because a missed page is worse than a false one.
- **Test.** `TestOpenBugTrialBesideAnEarlierReleaseCountsAsTheRealCell` is the expected failure.

## The finding of a `release-in-use` contradicted its incident

**Found by** an independent tester (a model). The last two cases were found by the developer (a model), by reading and with random actions, and the last also by another tester (a model).

**How it showed.**

- A release under an exception with `actor` was `safe`, but its finding lacked `excepted`, and `status --exit-code` gave 1.
- A release paged. A further pod listed the claim under an exception of `unallocated-claim`, and the first pod ended. The only finding was `excepted`, and the exit code 0.
- An `unallocated-claim` lost `excepted` at a restart, if a transaction had allocated and released its claim.
- A rule was switched off while one of its findings had a late exception. The count then took another rule's over-commit as excepted.

**Cause.** Findings list a release as the `unallocated-claim` of each pod. The comparison left out the release's actor, skipped suppressed conditions,
counted a release that was no violation, and was not repeated when only the release changed. In the last case, a change of status left the count under the former status.

**Fix.** The comparison uses the actor. A reported release without an exception overrides that of a pod. The findings are compared again after a release and after each review.

**Tests.** `release_exception_test.go` and `TestExceptedFindingOfARuleThatIsSwitchedOffLeavesTheCount`, in `internal/engine/ledger`.

**Cost.** In a cluster with an exception, a `release-in-use` compares the findings of its claim once more. No verdict or format changes.

**A regression,** found by another tester (a model): the first version compared all findings after each batch with a release. With 50,000 of them, verdicts took up to 6.3 s
(`TestWorkOfAReleaseDoesNotGrowWithTheFindings`).
That tester's random actions also showed an excepted release of the same claim in another namespace, which replaced the reported subject. That subject now stays.

## `release-in-use` cleared while the pod still ran, and named no pod

**Found by** a review of the documents (by a model), and an independent tester (a model).

**Symptom.** An `allocate` dropped the device of a running pod. The incident resolved at once, and its evidence had no pod.
Allocating a released claim on another device also resolved it. The pods of a released claim were dated to version 0.

**Cause.** The tenant ledger, which knows no pods, reported a dropped entry as an event. The router kept a condition only while the claim was not live.

**Fix.** The router evaluates both. It remembers what the claim had, and the condition lasts until the claim has that again or no pod lists it.
Findings list its pods under `unallocated-claim`. A first attempt added a finding of its own, which changed what migrated data reports.

**Test.** `TestReleaseInUseLastsUntilDeviceReturnsOrPodEnds`.

**Cost.** The router waits for the shards when a listed claim is restated or released. A new checkpoint record. Speed: not measured.

## An open `release-in-use` incident kept other claims from paging at the upgrade

**Found by** an independent tester (a model).

**How it showed.** A first snapshot under release 0.1.0 had an `unallocated-claim`, and another claim was released in use. The upgrade opened no incident for the first.

**Cause.** The conversion counted every `unallocated-claim` finding as paged by that incident.

**Fix.** It compares the claim, unless the old incident has unlisted subjects.

**Test.** `TestIncidentOfAReleaseHidesNoFindingOfAnotherClaim`.

**Cost.** A release under an exception of `release-in-use` pages once at the upgrade, as it already did without such an incident (`TestOpenBugExceptedReleasePagesAtTheUpgrade`). The old ledger does not tell it from a claim that was never allocated.

**A failed attempt** let an exception of `release-in-use` suppress the finding at the upgrade. That ended the page, but a first snapshot's pod whose claim was never allocated
then did not page either. One page too many is the lesser fault, so the change was not kept.

## The upgrade from 0.1.0 gave nodes different ledgers

**Found by** an independent tester (a model).

**How it showed.** Under 0.1.0 a pod listed a claim that was not live, one node wrote a checkpoint, and a snapshot then stated the claim. After the upgrade
that node had a false finding, and the pod's `unbind` was disputed.

**Cause.** Loading an old checkpoint marks each listed claim that is not live as released. A legacy snapshot does not end the mark, and the reset at the
conversion only added marks. So the ledger depended on the checkpoint from which its node had replayed.

**Fix.** The reset first removes all marks. No legacy verdict reads the mark of a live claim.

**Test.** `TestResetConditionsDoesNotDependOnAnEarlierReset`. The tester's script passes, and so do four seeds of its random upgrade, of which one had failed.

**Cost.** None.

## The upgrade from 0.1.0 forgot which rules were covered

**Found by** an independent tester (a model).

**How it showed.** A cluster's first action after the upgrade was a snapshot with a coverage gap. Its windows read `clear`, and nothing paged.

**Cause.** The imported epoch had no history of its coverage, so the rules of that gap counted as never covered.

**Fix.** The history starts with the coverage of the imported ledger. A gap that began under 0.1.0 still counts as never covered, since that release stored no earlier coverage.

**Test.** `TestImportedClusterNoticesALossOfCoverageInItsFirstAction`.

**Cost.** None.

**A bug of that fix,** found by an independent tester (a model): a gap for a rule that 0.1.0 lacked counted as a loss. Those rules now start as never
covered, until the first coverage that a source states after the upgrade.

## A critical finding from release 0.1.0 opened no incident after the upgrade

**Found by** an independent tester (a model).

**How it showed.** A first snapshot with an over-committed node was checked by 0.1.0. After the upgrade `plimsoll findings` listed it, and nothing paged.

**Cause.** Release 0.1.0 paged only for alerts outside a first snapshot. The conversion marks every condition as reported, and converted only the
incidents that existed. So a finding under an exception did not page at its expiry either.

**Fix.** The conversion opens one `existing-conditions` incident for each cluster, with the critical findings that no open incident follows. A finding
that an exception covers for every actor is suppressed in the ledger instead, which announces it when the exception ends.

**Tests.** `TestCriticalFindingsWithoutAnIncidentPageAtTheUpgrade` and `TestFindingThatIsExceptedAtTheUpgradePagesAtTheExpiry`. The first case was rerun on three real nodes.

**Cost.** The conversion reads every finding once. The old ledger has no actors, so a finding that is excepted only for its actor, or under a related rule, pages once. The first version
suppressed those too, and a second tester (a model) showed that this hid other actors' findings (`TestExceptionOfAnotherActorOrRuleHidesNoFindingAtTheUpgrade`).
A critical incident with more than 64 subjects stands for all findings of its rule, as it did in 0.1.0.

## Two facts that release 0.1.0 did not store

Each pair of histories leaves equal ledgers, byte for byte, at feature version 1. `first_release_test.go` in `internal/engine/ledger` compares them.
The logs cannot decide either, since a node truncates them. So the product states both.

| One history | The other | The answer after the upgrade |
|---|---|---|
| A `bind` put a pod on an unknown node. | A snapshot listed that pod, which can belong to earlier hardware. | The node's first limit is `capacity-shrunk` with the uncertainty `first-limit`, and leaves the finding `node-overcommit`. This was so already. |
| A claim was released in use, under an exception. | The first snapshot had a pod whose claim was never allocated. | It pages once, as before. The page now has both explanations (`TestPageForAClaimWhoseReleaseIsExceptedStatesBothHistories`). |

The first pair stays a known issue: its alert is a warning, so an over-commit that may be active has no critical page.
The baselines and the tenants of that release stay known issues too. Their ambiguous input reads `safe`, and [no exact fix exists](ledgers-of-release-0.1.0.md).

## A window did not name a rule that was off only under release 0.2.0

**Cause.** That release kept only its newest configuration, and a rule that is off leaves no trace in a verdict. `TestRulesFromBeforeTheUpgradeAreIncomplete` shows two such histories with equal state.

**Fix.** The windows from before the upgrade have `disabled_rules_incomplete`. They do not if the cell had at most one configuration and the cluster never moved, since nothing is unknown then.

## An exceeded quota alerted again after the agent's upgrade

**Cause.** The agent of release 0.1.0 stated one `put_quota` for each tenant, without the names of the quotas in it. Its successor states a named counter for each quota.
An exceeded one is the excess that has alerted, or that of a quota which the tenant's sum did not show. The snapshot is the same.

**Fix.** The alert stays, and has the uncertainty `restated-quota` with both explanations. Dropping it would hide the second history, and would leave the first without an incident, since the former condition clears.

**Test.** `TestQuotaThatIsRestatedAsANamedCounterStatesBothHistories`.
