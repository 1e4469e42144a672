# Bugs of the Kubernetes checks

## An adopted namespace does not end a returned node's host-access exemption

- **Found by** an independent tester (a model), in the fix of [a returned node that hid host access](#a-node-that-returned-without-its-dedication-exempted-a-privileged-pod-for-good). **Open;** no code was tried.
- **Symptom.** A pod binds to such a node, and its namespace gets another tenant afterwards. The finding stays the warning `dedicated-host-access`. So it does if the pod binds while the node is deleted again.
- **Cause.** `recordPlacement` reads the owner at the binding, and `changeOwner` records no placement.
- **Test.** The expected failure `adoption_keeps_host_access_exemption.py`.

## A claim that was created after its pod's binding was never linked to the pod

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A scheduler bound a pod just before its claim existed. The `unallocated-claim` finding never cleared, and a later release under the running pod was `safe`.
If the claim came from a template, the binding did not alert either. A claim that was deleted and created again before the pod's admission had the same effect.

**Cause.** At another object's commit, a pod's `bind` kept its previous claims, so that a released claim stays listed. But the mapper stored the new body as sent, so no later commit sent the claim's UID.

**Fix.** A commit that gives a pod a new claim sends it. Until that claim is allocated, the pod keeps the ID of the absent claim as a retained value, so the condition alerts once.
A pod that is bound before any of its claims is generated lists `NAMESPACE/POD-*`.

**Test.** `late-claims.txt` of `TestScripts` in `internal/source/kube/adapters`. Four of its scripts fail without the fix.

**Cost.** One retained value for each such pod, between the creation and the allocation of its claim. If it does not fit in the lease, the creation alerts a second time.

**A bug of that fix,** found by an independent tester (a model): a running pod whose claim was deleted was linked to a new claim of the same name.
A running pod now keeps its claims, [also in a snapshot](restores.md#a-snapshot-linked-a-running-pod-to-the-replacement-of-its-claim).

It also missed [a second template](#a-binding-before-a-second-templates-claim-was-safe).

## `cross-tenant-write` missed dedications, and any snapshot cleared it

**Found by** an independent tester (a model), and a review of the documents (by a model).

**Symptom.** One tenant removed another's dedication of a node and a pool, and used both, with no alert.
A snapshot that restated a quota which another tenant had overwritten resolved the incident.

**Cause.** The rule did not cover nodes and pools. The puts of a snapshot counted as writes of the platform.

**Fix.** A write of a dedicated node or pool is compared with its tenant, which is remembered until a rightful write. A snapshot clears a mark only if it changes the object.

**Test.** `TestForeignWriteOutlastsSnapshotThatRestatesIt`.

**Cost.** A new checkpoint record. Speed: not measured.

## A pod whose claim was deleted alerted again after a lost permission

**Found by** an independent tester (a model), as a lead from a fuzzer.

**Symptom.** A claim was deleted in use, which alerted. The agent lost and regained its permission for slices or claims, and the pod alerted as `unallocated-claim`.
So did a pod whose claim was created after its binding and was still unallocated.

**Cause.** A retained value lasts while something reads it. During the gap no pod read its claims, so the ID that it had listed was dropped, and the next snapshot listed another.

**Fix.** Pods read those values during the gap too.

**Test.** Four scripts in `permissions.txt` of `TestScripts` in `internal/source/kube/adapters` fail without the fix.

**Cost.** None.

## An existing pod beside a lowered request alerted

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A snapshot or transaction with both raises a false `node-overcommit`.

**Cause.** The lowered pod marks the counter as charged, and its rise includes the existing charge.

**Fix.** A restated pod marks a node's or quota's counter as charged only if its own request there rises, as a holder of a named counter does.

**Test.** `TestLoweredRequestBesideExistingPodIsSafe` in `internal/engine/ledger`, and `test/model`, which had the same mistake.

**Cost.** None measured.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

## The filters `tenant` and `node` omitted what matched

**Found by** an independent tester (a model).

**How it showed.** `findings --tenant` printed "No findings." for the smallest of ten tenants on an over-committed node. `--node` omitted a `host-port-conflict` on that node, and a silence of the node did not match it.

**Cause.** A finding listed only the tenants of its five largest holders. A host port names its node only in its counter.

**Fix.** A finding lists up to 1,000 tenants, like an alert. The filters read the node from the counter of a host port.

**Test.** `TestFiltersFindSmallHoldersAndTheNodeOfAHostPort`.

**Cost.** Findings on shared counters are larger.

The nodes of omitted evidence were [a further bug](readers.md#the-filter-node-omitted-alerts-and-incidents-on-many-nodes).

## A pod with `spec.nodeName` whose first status was its last was never checked

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A tenant's privileged pod was created on another tenant's node, and its first committed status was `Succeeded`. There was no alert.

**Cause.** Such a pod is bound from its admission until its end, and no commit lay between the two.

**Fix.** If a pod goes from unadmitted to finished and has run, that commit binds it without charges, claims or ingress. The next commit of an object without a namespace unbinds it.
One transaction with both would be `safe`, because it is evaluated at its end. An unbind in a tenant's commit could be a `cross-tenant-write`.

**Test.** `preset-pods.txt` of `TestScripts` in `internal/source/kube/adapters`. Its first two scripts fail without the fix.

**Cost.** The finding outlasts the pod until that commit, usually a Node's status. The agent keeps each finished pod in memory, as it does running ones. Speed was not measured.

## `foreign-claim` missed a late allocation and a platform admin claim

**Found by** a review of the documents (by a model), and an independent tester (a model).

**Symptom.** It was `safe` to allocate a claim that another tenant's pod already listed, and for a tenant's pod to list an admin claim of a system namespace.

**Cause.** Only a `bind` could violate the rule, and only if both the pod and the claim had a tenant.

**Fix.** The later of the two actions is the violation. A claim without a tenant is foreign to every tenant while it has an admin entry.

**Test.** `TestForeignClaimIsReportedInEitherOrder`.

**Cost.** Not measured.

## An address block alerted for tenants without a pod in it

**Found by** an independent tester (a model).

**Symptom.** An `ipBlock` outside every known pod range contained one pod of another tenant, which alerted. Each new tenant then alerted as `network-exposed` too, and its first pod in the block did not.

**Cause.** The block was stated as admitting every namespace, because the address trie kept only whether a prefix has no, one or several tenants.

**Fix.** The trie also keeps up to 32 namespaces for each prefix, and the policy selects them by name.

**Remaining.** A block that contains another tenant's pod, and pods of more than 32 namespaces, still admits everyone, so that a pod's commit does bounded work.
`TestOpenBugBlockWithManyNamespacesAdmitsNewTenant` is its expected failure.

**Test.** `TestScripts/policies/address_block_admits_only_the_namespaces_that_have_a_pod_in_it` in `internal/source/kube/adapters`.

**Cost.** One more slice for each address of a tenant's pod, and a `put_policy` whenever the namespaces in such a block change. Speed was not measured.

## A KAI fraction changes its counter with the node's label (open)

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A node with a share in MiB registers again, and a fraction binds before its memory label returns. The over-commit is only a finding.
Also, a paged over-commit of fractions resolves and pages again when the label arrives or the node is deleted.

**Cause.** Without the label a fraction charges a counter of the family `fraction`, and with it one of the family `device`. The move comes with the node's new `uid`, so the new pod counts as stale.

**Fix.** None was built. Using the former node's memory would be wrong for a replacement machine.

**Test.** The expected failure "KAI fraction over-commits a card before its node's label returns" in `internal/source/kube/adapters/testdata/open-bugs.txt`. That of the repeated page is in `open-activation-bugs.txt`.

## A running KAI share on a node without the memory label is an `unknown-device`

**Found by** a model that reviewed the tests, and suspected that a script in `cards.txt` expected a false alert. Open.

**The script is right.** KAI's predicate refuses a request in MiB on a node whose `GpuMemorySynced` is false, so a binding to a node that never had the label is a fault.

**Symptom.** A nearby case is false. An agent that first starts while the label is absent reports `unknown-device` for each running share in MiB, although KAI placed it correctly.

**Cause.** The share is charged to a card whose size the agent cannot state.

**Failed attempt.** A pod that was first seen admitted on such a node was not charged until the label returned. An independent tester (a model) showed that a snapshot after a lost window
then dropped charges that the ledger already had, which hid an over-commit. The agent cannot tell the two cases apart, so that change was undone.

**Test.** The expected failure `TestOpenBugRunningKAIShareIsUnknownWhileTheMemoryLabelIsAbsent` in `internal/source/kube/adapters`.

## A share above 9.2P was clamped while its slice was missing

**Found by** a model, in an earlier review. It was a known issue with an expected-failure script.

**How it showed.** After the slice of a 720P device was deleted and recreated, twice 500P was `safe`.

**Cause.** Without that slice the pool returned to thousandths. The ledger clamped the share at 2^63-1, and later converted the clamped value back.

**Fix.** When whole units return, a clamped share regains its stated amount. The next published limit replaces a clamped limit or baseline.

**Test.** `TestScripts/incomplete-pools` in `internal/source/kube/adapters`.

**Cost.** A limit that is raised while its baseline is clamped is believed.

The agent also retains the units of a generation while another of its slices exists, so a share that is allocated meanwhile is exact.

**Remaining.** Without that value, as after a lost window, the agent still clamps such a share, which can be a false alert or a missed one, and a frozen pool charge of that size stays clamped. The first is an expected failure in `testdata/open-bugs.txt` of that package.

**Failed attempt.** Such a share kept its capacity in whole units, as a limit of that size does. An independent tester (a model) showed that one 10P share of an 800m device then rounded
the pool's other charges down to 0, so that 900m of 800m was `safe`. That is worse than the false alert, so it was undone. `TestScripts/incomplete-pools` has the tester's case.

## An over-commit in the first snapshot never alerted if its card's size came later

**Found by** an independent tester (a model), on a real API server.

**Symptom.** 100Gi of an 80Gi card were held before the agent first started. Its size became known when the agent gained a permission, a label arrived or the card recovered. The critical finding had no alert and no incident.

**Cause.** The holders of a snapshot [stayed exempt](ledger.md#a-first-definition-with-a-uid-hid-a-breach) at a device's first definition, because they can be a predecessor's.

**Fix.** A snapshot that adds a holder to an undefined device records the `uid` of the node in the device's name. If that node is still live after the first definition, the device has no predecessor.
As for any first limit, a snapshot is then `counter-overcommit`, and another action the warning `capacity-shrunk`, which pages if it lasts. The tester expected a critical page for both.

**Test.** `TestSnapshotHoldersOnLiveNodeHaveNoPredecessor` in `internal/engine/ledger` fails without the fix. `test/model` has the same decision.

**Cost.** An optional field in tracker table 12. A cell that replays such a definition from the log of an earlier commit keeps the stored verdict and disputes it.

An agent that first starts after a replacement machine has registered, and before it publishes smaller cards than its stale pods take, sends the same actions. It now gets that warning, which is why the warning was not made critical.
`TestOpenBugs` has the expected failure. Two scripts in `cards.txt` of `internal/source/kube/adapters` attached an agent at that moment and are now marked `needs-history`.
Each has a copy, in which the machine registers with its cards, that still attaches at every line.

**Regression,** found by another independent tester (a model). A snapshot that added a holder and replaced its node recorded the successor's `uid`, so its smaller cards alerted. Such a snapshot now records none. The case "replaced with holder" fails without that.

## A volume whose path contains another tenant's volume is safe

- **Found by** an independent tester (a model). **Open.**
- **Symptom.** One tenant has the NFS path `/exports/acme`, and another binds `/exports`. Nothing alerts.
- **Cause.** `identifyStorage` names a counter after the path, and the ledger compares only equal names.
- **Failed attempt.** Each volume also took a shared charge on its parent directories. That caught this case and left siblings safe, but failed for a read-only parent, and for a parent that follows an erased child.
- **Test.** The expected failure `nested_volume_path_is_safe.py`.

## A write to a pod's status ended its charges

**Found by** an independent tester (a model), on a real API server.

**Symptom.** After a client erased the conditions of a bound pod, reported a container with empty or partial `resources`, or erased the names of
generated claims, a later over-commit or release in use was `safe`. A decrease that the kubelet could not actuate freed its capacity.
A stale or erased `extendedResourceClaimStatus` raised false alerts.

**Cause.** The mapping derived the binding, the requests and the claims from status fields that any writer of the status can replace.

**Fix.** Each now has evidence outside the status, so the mapping is still a function of the stored objects:

- A pod is bound if `managedFields` has an owner of its containers and none of `spec.nodeName`. A label named `nodeName` no longer counts as one.
- Only CPU and memory, which can be resized, come from the status: the larger of the allocated and the actuated total, as in the scheduler of 1.37.
- Where the status names no claim, the pod's claims are those that were generated or are reserved for it.
- An extended resource whose claim is not allocated is charged to a node that lists it.

**Remaining.** A pod that was created with `spec.nodeName`, or whose `managedFields` were cleared, still lost its charge while its whole status was reset to `Pending`. [Retained values](ledger.md#a-value-that-left-the-store-ended-a-charge) fix that.

**Test.** `TestScripts/pod-status` in `internal/source/kube/adapters`, and the tester's cases in `test/kubernetes/testdata/cases`.
The script "granted decrease is not yet applied" expected the wrong verdict, and now expects `node-overcommit`.

**Cost.** The mapping's version is 9, so an upgraded agent sends one snapshot. Speed was not measured.

## Changing a volume's policy from `Recycle` counted as an erasure

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A released volume's policy became `Retain`, its claim was cleared, and another tenant got it. That was `safe`.

**Cause.** The holder's ID depended on the policy, so the change deleted a holder with `erases`.

**Fix.** The volume's holder has one ID. [Separate holders](#a-recycled-volume-was-a-volume-conflict-in-a-namespace-that-was-created-again) stand for the recycling, and a change of the policy restates them without `erases`.

**Remaining.** Inside a lost window the change still counts as an erasure, which `TestOpenBugs` has as an expected failure.

**Test.** "changing the policy from Recycle to Retain erases nothing" in `storage.txt` of `TestScripts` in `internal/source/kube/adapters` fails without the fix.

**Cost.** The agent keeps each volume's object in memory.

## Network policies missed pod addresses and recreated namespaces

**Found by** an independent tester (a model). The manual had listed the first as a limit.

| Symptom | Cause | Fix |
|---|---|---|
| An `ipBlock` that contained another tenant's pod was `safe` where the network plug-in assigns addresses itself. | Only `spec.podCIDRs` and `--pod-cidr` counted as pod addresses. | A block also admits others while another tenant's pod has an address in it. |
| After a namespace was deleted and created under policies that a finalizer had kept, `network-exposed` was missed. | The ledger forgets a namespace with its policies, and the agent saw no change in them. | The namespace's creation restates them. |

Widening each address to its subnet would have been simpler, but pods can share a subnet with nodes and load balancers, which policies rightly admit.
So the addresses form a trie of indexes with one level for each byte. A policy is evaluated again only if the tenants in its block change between none, one and several.

**Test.** `TestScripts/policies` in `internal/source/kube/adapters`.

**Cost.** One index value for each address of a tenant's pod. With the other changes to the mapping, `BenchmarkLoad` went from 1,445 to 1,680 bytes of heap a pod (one run each).

## A volume that was recycled in a lost window was a `volume-conflict`

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A `Recycle` volume went from one tenant to another while the agent was down and the API server restarted. The snapshot paged that it was not erased.

**Cause.** Every binding of the volume had the same holder ID. The snapshot restated the holder, and only a holder's deletion erases.

**Fix.** The ID contains the namespace of the binding. If a commit replaces `claimRef` without clearing it, the ID is retained, so that is still a conflict.
The claim's UID does not fit: the controller adds it to a volume that was bound in advance, which would count as an erasure.

A namespace that is created again needed [a second fix](#a-recycled-volume-was-a-volume-conflict-in-a-namespace-that-was-created-again).

**Test.** `TestVolumeThatIsRecycledInLostWindowIsErased` in `internal/source/kube/adapters` fails without the fix. A script in `storage.txt` checks the replaced `claimRef`.

**Cost.** A `claimRef` that is replaced inside a lost window is taken for a recycling. The first snapshot of an upgraded agent changes the IDs, so the ledger forgets the former tenants of each bound `Recycle` volume.

## A recycled volume was a `volume-conflict` in a namespace that was created again

**Found by** a developer (a model), as the remainder of [an earlier fix](#a-volume-that-was-recycled-in-a-lost-window-was-a-volume-conflict).

**Symptom.** Within one lost window, a namespace was deleted and created again for another tenant, and got the same `Recycle` volume. The snapshot paged that it was not erased.

**Cause.** Only the namespace's name told two bindings apart.

**Fix.** A bound `Recycle` volume has two more holders, without a tenant, for its namespace and for its claim's UID. A snapshot that removes either erases the storage.
A commit that changes `claimRef` without clearing it first restates them without `erases`.

**A bug of the first version,** found by an independent tester (a model): clearing only the UID counted as an erasure, because the recycler does that to a volume that a user has bound in advance.
An administrator's edit looks the same, so it hid a conflict. It no longer counts, nor in a lost window if the volume was `Failed`.

**Remaining.** A volume that was bound in advance, and that is really recycled for another tenant, is a false conflict.
No fix is possible from the volume. Under a real `kube-controller-manager`, a recycling and a removal of the UID by hand left the same `claimRef`, phase and field managers, so accepting one hides the other.
Only the success of the recycler's pod tells them apart. That pod is deleted before the volume's write, and the mapping does not follow it.

**Test.** The scripts with `@recyclable` in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`. One fails without the fix, and two with its first version. `TestOpenBugs` there has the remainder.

**Cost.** A claim's UID that is replaced or removed by hand inside a lost window is taken for a recycling. An upgraded agent's first snapshot forgets the former tenants of each bound `Recycle` volume.
The evidence of a conflict can list the further holders, as `binding of volume NAME`.

## One release of a claim alerted at each restart of an init container

**Found by** an independent tester (a model).

**How it showed.** A claim was released under a running init container, which then failed three times. The finding cleared in each back-off, and each restart raised a critical alert.

**Cause.** `isWaitingForClaims` read only the present state of each container, so a pod in `Init:CrashLoopBackOff` counted as never started, and its bind dropped the claim.

**Fix.** A container with a terminated `lastState` has started.

**Test.** "claim is released under an init container that keeps restarting" in the adapters' `replaced-claim.txt`.

**Cost.** None.

## Renaming the counter sets of several slices resurrected capacity

**Found by** a model, in an earlier review. It was a known issue with an expected-failure script.

**How it showed.** A driver replaced both slices of a pool, renamed their counter sets and omitted a held device. 120Gi of 80Gi was `safe`.

**Cause.** The ledger infers a rename from a `put_pool` that lacks the old counter and moves a known device to the new one. While the pool was incomplete the agent listed both sets.

**Fix.** The agent drops any old set as soon as a newer generation lists one of its devices. It did so only for reused set names. A driver that deletes its slices first is covered by
[the pool's former costs](ledger.md#a-rename-with-a-new-unit-or-after-an-empty-pool-dropped-a-charge). A first attempt stated every incomplete pool partially instead, which kept the devices of a missing slice known. It was not landed.

**Test.** `TestScripts/incomplete-pools` in `internal/source/kube/adapters`.

**Cost.** The other devices of a dropped set are unknown until a slice of the new generation lists them.

## A Koordinator pod that ignores Reservations is checked against a new counter (open)

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The first such pod of a node is `safe` on a card whose limit was raised under its holders, and only an `unknown-device` on a held card that the Device omits.
Its binding also pages again for another card's standing over-commit.

**Cause.** Such a pod charges only the counter `koordinator-pods`, which begins with it. That has no baseline, retained limit or incident.

**Fix.** None was built. The ledger keeps a baseline or an omitted limit only under a charge, so every pod would have to charge both counters, and each ordinary over-commit would have two conditions.

**Test.** Two expected failures, "pod that ignores reservations", in `internal/source/kube/adapters/testdata/open-bugs.txt`. That of the repeated page is in `open-activation-bugs.txt`.

## A node that returned without its dedication exempted a privileged pod for good

**Found by** an independent tester (a model).

**Symptom.** A dedicated node is deleted, and returns without a tenant. Its former tenant's privileged pod stays, and another tenant's pod joins it. Every verdict was `safe`, and the finding remained the warning `dedicated-host-access`.

**Cause.** `dedicateNode` takes the pods that a returning node finds for stale, because a node registers before it is labelled. That exemption lasted until the node's tenant changed.

**Fix.** An action that puts another tenant's pod on the node ends the exemption, if the node is live after it. That action violates `host-access`. Pods of the same tenant or of none, and restated pods, do not end it. Nor does a pod that was there before the return, which was a `dedicated-resource` violation.

**Rejected without code.** Ending the exemption at the return would page for every node that is labelled after it registers. Scanning a node's privileged pods at each `bind` would be quadratic, so the tracker counts them by node and tenant.

**Test.** `TestPodOfAnotherTenantEndsHostAccessExemptionOfReturnedNode` in `internal/engine/ledger` fails without the fix. The adapters' `isolation.txt` has the case for Kubernetes, and `test/model` has the same decision.

**Cost.** Two counts in memory for each dedicated node with a privileged pod, and then one lookup for each `bind`. No format changes. The ledger keeps no `uid` of a deleted node, so it also alerts on a replacement machine to which the old pod is still bound. A replay of such an action from an earlier commit gives another verdict.

## A binding before a second template's claim was safe

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A pod had an allocated claim, and a template whose claim did not exist. Its binding was `safe`.

**Cause.** Any claim that was generated or reserved for the pod stood for all its templates. For the same reason, one allocated claim hid another template's unallocated one until the status named it.

**Fix.** A generated claim serves only the entry that its annotation `resource.kubernetes.io/pod-claim-name` names. A claim that is only reserved for the pod serves one template, unless another entry names it.

**Test.** Four scripts in `late-claims.txt` of `TestScripts` in `internal/source/kube/adapters`, of which three fail without the fix.

**Cost.** A new mapping version, so an upgraded agent sends one snapshot.

## A share that raced the rename of its capacity was not charged

**Found by** a model, in an earlier review. It was a known issue without a test.

**How it showed.** After `memory` was republished as `vram`, a share that still stated `memory` left `vram` free, so 9 of 8 was `safe`. Resizing an older share under `memory` freed its `vram` too.

**Cause.** Only the shares that were present at the rename were charged under the new name.

**Fix.** A held device records the renames that its shares have followed. A new or resized share that states a former name is also charged under the new one.

**Failed attempts.** The pairs were first derived from the other shares. An independent tester (a model) showed that this charged a withdrawn capacity to an unrelated renamed one with an equal limit.
Pairing only equally many withdrawn and inherited names then missed the rename beside a withdrawn capacity, and after two renames.

**Test.** `TestShareThatStatesFormerNameChargesRenamedCapacity`, `TestShareThatStatesWithdrawnNameFollowsNoOtherRename` and `TestShareFollowsRecordedRename` in `internal/engine/ledger`, and `test/model`.

**Cost.** Checkpoint record 28, which earlier commits cannot read. Their checkpoints lack it, so a new share does not follow a rename from before that upgrade.

**Remaining.** If no share states the former name, it has a limit of 0, so the racing share is a `counter-overcommit` at any size (`TestOpenBugs`). An idle device that is reconfigured with other capacities sends the same actions, and accepting that share would hide a violation.

**Regression,** found by an independent tester (a model). A recorded rename kept its ratio across a later change of unit. It is now converted: `TestRecordedRenameFollowsChangedUnit`.

## Releasing a widely listed claim many times exhausted memory

**Found by** an independent tester (a model).

**Symptom.** A claim that 20,000 pods list was released and allocated 6,000 times. Release 0.1.0 delayed other clusters by 30 s, and the rewritten node ran out of memory.

**Cause.** Each of those actions changes 20,000 conditions, and a batch buffered the changes of all its actions. Its size was bounded only in actions.

**Fix.** The router ends a batch before the next action once it has buffered 65,536 changes. No output depends on where a batch ends.
Dedicating a node that many tenants use had the same fault in the counter owners. The router bounds those by an estimate.
Each action still costs as much as the claim has pods, which now delays only its own cluster.

**Test.** `TestMemoryOfBatchDoesNotGrowWithItsActions`, `TestBatchOfDedicationsBoundsItsConditionChanges`.

**Cost.** Not measured.

## A snapshot drops the devices of a slice that is missing at that moment (open)

**Found by** an independent tester (a model).

**How it shows.** One of a pool's slices is absent, the agent sends a snapshot, and a device of that slice is allocated. That is a false `unknown-device`. Once, a second tenant got that warning instead of `device-conflict`.

**Cause.** `restatePool` keeps such devices only by sending nothing. A snapshot states the pool without them.

**Fix.** None was tried.

**Test.** `snapshot_drops_devices_of_missing_slice.py` is the expected failure.

## A snapshot alerted on a tenant that it removed

**Found by** an independent tester (a model).

**Symptom.** In a lost window one tenant's namespace was deleted, and later another opened a policy to its label.
The snapshot raised a critical `network-exposed`, though no state had both.

**Cause.** Policies were evaluated before the unlisted namespaces were forgotten. Role bindings had the same mistake.

**Fix.** A snapshot forgets its unlisted, empty namespaces before either is evaluated.

**Test.** `TestSnapshotIgnoresNamespacesThatItRemoves`.

**Cost.** Not measured.

## A namespace's new tenant mounted the former tenant's volume

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A namespace without pods passed to another tenant with its bound volume. Both tenants then mounted the storage, and every action was `safe`.

**Cause.** Only the volume held its storage, and a holder keeps the tenant that it was first recorded for.

**Fix.** Each pod holds the storage of the volume claims that it mounts, for its own tenant.
Moving the volume's holder to the new owner was rejected: a mistyped label that is restored at once would leave a critical finding until the volume is erased.

A first version alerted again for each pod on storage that was already in conflict, which a case of `test/kubernetes` refuted. A pod now alerts only in a namespace whose former tenant is retained.

**Test.** Five scripts from "pod of a namespace's new tenant" on, in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`. The first fails without the fix.

**Cost.** One holder for each pod with a bound volume claim, index values for each claim and volume, and a retained value for each transferred namespace. Speed was not measured.

Transfers that the agent does not retain needed [a second fix](#a-pod-that-mounted-a-former-tenants-volume-was-safe-after-some-transfers).

## An unhealthy card misses a Reservation, and blames an earlier pod (open)

**Found by** an independent tester (a model), on a real API server.

| Symptom | Cause |
|---|---|
| A card fails under its holder in a lost window, and the snapshot is a false `unknown-device`. | The failure adds a second holder, which a snapshot cannot mark as `existing`. |
| A Reservation takes a failed card without an alert. | Only pods get that holder. |

**Fix.** None was built. A snapshot does not show whether the binding or the failure came first, so exempting the holder would hide a binding in the lost window.
Giving Reservations that holder would extend the false alert to them.

**Test.** The expected failures "card fails unobserved under its holder" and "reservation takes an unhealthy card" in `internal/source/kube/adapters/testdata/open-bugs.txt`.

## A `Recycle` volume counted as erased although the recycler had not erased it

**Found by** an independent tester (a model), on a real API server. A developer (a model) found the last three cases.

**Symptom.** In each case below, the next tenant's binding of the same storage was `safe`.

**Cause.** Every removal of `claimRef`, and every deletion of the volume, removed a holder with `erases`.

**Fix.** The mapping follows `isVolumeReleased` and `unbindVolume` of Kubernetes' PersistentVolume controller.

| Case | Why it is no erasure |
|---|---|
| `claimRef` is cleared while its claim exists, as when a pod mounts it | The controller recycles only a volume whose claim is gone or has another volume |
| `claimRef` is cleared by hand, as after the recycler has failed | The recycler removes `pv.kubernetes.io/bound-by-controller` in the same write |
| A `Failed` volume is deleted | The recycler has failed, and a deletion erases nothing under this policy |
| A volume without `claimRef` is deleted | The recycler does not run |

**Test.** Nine scripts from "claim of a Recycle volume is cleared while a pod mounts it" on, in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`. Four fail without the fix.
Under a real `kube-controller-manager`, the second and third case alerted. A recycling did not, nor one after a failure or a rebinding, nor one that a deletion followed.

**Cost.** One more index value in the agent for each PersistentVolumeClaim. A recycler's pod that succeeds after such an edit is not noticed, so the next tenant's binding alerts.

### Further cases

Another independent tester (a model) found two more under a real controller. Both are fixed, and each has a script in `storage.txt` that fails without its fix.

| Case | Why it is no erasure |
|---|---|
| `claimRef` of a `Failed` volume that was bound in advance is cleared | The recycler clears only the UID of such a volume |
| A `Bound` volume is deleted, and its finalizer is removed | The recycler runs only after a release |

### Still open

`testdata/open-bugs.txt` has an expected failure for each.

| Case | Attempt or argument |
|---|---|
| A `claimRef` without a UID is cleared, and the storage has unerased data | Erasing only for a `claimRef` with a UID fixed it, but made two routine steps a false critical conflict: cancelling the reservation of an unused volume, and clearing the reservation that the recycler leaves. `storage.txt` has both. |
| The volume is edited by hand in a lost window | A recycling and a later edit leave the same object as the edit alone |
| A `Failed` volume with the policy `Delete` is deleted by hand | No fix was tried. The controller retries a failed deleter, and after a success it deletes the volume in the same phase. |
| A volume with unerased data and no `claimRef` is bound, recycled and deleted in one lost window. The next tenant gets a false conflict. | This fix caused it, and a tester (a model) found it. The deletion alone gives the same snapshot, so the false alert is kept instead of the missed one. |
| A `Failed` volume that was bound in advance, or a terminating `Bound` one, is recycled in a lost window. The next tenant gets a false conflict. | The fix of the further cases caused it, and a tester (a model) found it. Those cases give the same snapshot, so the false alert is kept too. |
| A `Released` volume is deleted before its recycler has finished | No fix was tried. The recycler's pod can still succeed after the deletion, and the mapping does not follow it. |

## A pod that mounted a former tenant's volume was `safe` after some transfers

**Found by** an independent tester (a model), on a real API server, as the remainder of [an earlier fix](#a-namespaces-new-tenant-mounted-the-former-tenants-volume).

**Symptom.** A namespace with a bound volume changed its tenant in a lost window or while it had no label, or returned to its first tenant with the second one's volume.
The pod that then mounted the volume was `safe`, and the conflict was only activated.

**Cause.** The agent marks a pod's holds as `existing`, so that pods do not repeat the alert of their volume's binding. It omits the mark only after a transfer that it has retained.

**Fix.** The ledger has each volume's tenants, so it decides: `existing` does not exempt a new hold whose tenant had not held the volume before the action. An adoption adds no hold, and stays safe.
The conditions are unchanged, so the fix alerts only where there was a critical finding.

**Test.** Three scripts from "pod mounts a volume whose namespace changed its tenant unobserved" on, in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`, fail without the fix. `test/model` has the same decision.

**Cost.** `existing` means less for a `volume`, for every source. No format changes. A cell that replays such an action from the log of an earlier commit keeps the stored verdict and disputes it.

## A scheduler's over-commit in a snapshot was only a warning if a pod's spec had been updated

**Found by** an independent tester (a model).

**How it showed.** A scheduler bound 6 CPUs to a node of 4 before the agent started. One pod had had a scheduling gate or a new image, and the alert was `admission-overcommit`.

**Cause.** `adaptPod` took a generation above 1 for a resize, which the kubelet decides.

**Fix.** A resize also leaves an entry with the subresource `resize` in `managedFields`. On a real API server it outlasted later updates. Where `managedFields` were cleared, the generation still decides.
A static pod on the node still gives the warning, because no object shows which pod came last. That [pages if it lasts](ingest.md#a-critical-over-commit-in-a-first-snapshot-never-paged-if-its-alert-was-a-warning).

**Test.** `TestSnapshotTellsAResizeFromAnotherUpdateOfTheSpec`.

**Cost.** None.
