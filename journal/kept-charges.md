# Charges that a source cannot state

**Problem.** An object that the agent did not state was deleted, so everything that hid a charge freed it: a tenant's edit of a scheduler's annotation, a status, PodGroup or node label
that was removed unobserved, and a kind that became unreadable. With 16,000 MiB of a 16,384 MiB card edited to 1 MiB, a second 16,000 MiB was `safe`.

**Invariant.** Only an observed release or the holder's end lowers a charge.

## Where the memory lives

| Option | Result |
|---|---|
| The agent's retained values | The lease holds 1,536 bytes, or about 170 values, and a value is stored only once it has left the store. Nothing survives a lost window. Kept, as a first line. |
| A body `keep_charges` for a holder that exists but cannot be derived | A pod whose annotation is removed does not show that it ever had one. Every bound pod would need one such body for each of eight adapters. Not built. |
| The ledger ties a holder to its pod | Chosen. Other pods cost nothing, the agent needs no memory, and `unbind` ends the holder even if no agent knows of it. |

A queue and a secondary address end before their pod does, at its `deletionTimestamp`. The agent then states an empty holder, in clusters that have such a scheduler or Multus.

## Which changes may lower a charge

Keeping the maximum is wrong by itself: the end of an init container, a resize, a smaller card and a PodGroup's new queue all lower a charge legitimately.

- Splitting each holder by cause needed a second holder for HAMi's init peak and another for its quota, and still failed for KAI's card size.
- A hash of the trusted inputs, with replacement whenever it changes, lets a tenant edit its record during an init container and wait for its end.
- Chosen: a hash of the **untrusted** inputs, the `record`. While it equals the first one, every difference has a trusted cause, and the body replaces the charges. Otherwise the maximum applies.
  Restoring the annotation restores the charge.

The record is not adopted when an edit only raises charges. A tenant could otherwise raise its init peak and lower its steady share in one edit.

HAMi's NUMA refit moves a bound pod, but only while the device plug-in has not allocated it (`pkg/scheduler/numa_refit_handler.go`), and it keeps the amounts. So a move of equal shares before the admission names
its `former_record`. A script that moved a running pod was wrong, and now moves an unadmitted one. A refit in a lost window reads like an edit, and both cards stay charged until the pod ends.

Multus rewrites its annotation for each sandbox. Keying the holder by the pod's primary address would have alerted twice, because Multus writes before the kubelet reports that address. The status subresource in `managedFields` identifies its writes instead.

## Unreadable kinds

A counter or holder names its kind, and a snapshot names the kinds that it omits. Keeping their holders exchanges a repeated alert for a false one: a Reservation that ends during the gap still counts.
Both histories give the same input, so a charge that exceeds a limit only beside such holders is `unchecked`.

## One set of counters for each card

Koordinator's second counter existed only while a pod ignored Reservations, and health was a charge on an undefined counter. Both moved charges to a counter without a baseline or an incident.
The second counter is now a twin of each resource, and health is a field. The cost is two findings for one over-commit, in one incident.

KAI's fractions now always charge the family `fraction` too. That first gave two incidents for one over-commit, because the family is part of an incident's scope; the resource name `fraction` now joins them.
Charging memory only in groups that have a share in MiB would avoid the second finding, but that share's tenant could then switch the check off.

## The property

`TestInterruptionChangesNoVerdict` compares seeded histories of 40 commits with and without a lost window, a lost permission and restarts. Its first 150 histories found two cases, which its generator now leaves out:

- KAI's memory label is removed in a lost window, and a fraction is bound before it returns. That pod charges no memory until then, and the coverage says so if a share in MiB depends on it.
- A pod's status is reset in a lost window, and its next status says that it has finished. It then keeps its host ports and cards until the next commit of an object without a namespace.

A pending resize has the same problem inside one `bind`: a status that omits a request means either a first request or an erased grant. `unreported` keeps the ledger's amounts. Sent on every commit, it
also kept the spec's amount that a first snapshot had stated, and raised a false `node-overcommit`. So the commit that first follows an `ungranted` bind does not set it.

A claim that is charged to a Volcano queue can be shared by several pods, so its holder has no single pod to end with, and the ledger does not keep it.
The agent retains the groups that each such pod has named instead, which survives a restart but not a removal in a lost window.

To close the first of the two cases above, a share in MiB was also charged to the family `fraction`, less 100 MiB for KAI's rounding. That found the over-commit, and was not kept:
a replacement machine with smaller cards repriced the share, which turned one uncertain finding into a second, certain one in three scripts and one test.

## Closing those cases

- **The reset status.** The commit that finishes such a pod now sends an `unbind` before its `bind` without charges. That ends the kept holders at once, and the generator has the case again.
- **The KAI label.** The ledger still has the size of a card that has a holder, so it derives the memory of a fraction that states none. Without a check of the node's UID, that made an uncertain finding on a replacement machine a certain one.
  A group that is created later has no size, as on a node that never had the label, and the coverage says so. Its fractions are still checked, but their second finding in MiB is missing, so the generator still leaves the case out.
- **The Volcano claim.** Its holder names the first of its pods, and has no `record`, so the agent still sends its ordinary changes and the ledger keeps it only through snapshots. The holder's name no longer has the queue:
  a pod that began to terminate in a lost window must release it, and its PodGroup may be gone by then. If several pods share the claim and lose their annotations, it ends with the one that it names.
  An annotation that names another group after a lost window replaces the queue.
  The first version sent the removal of every holder without a `record`. The secondary addresses that Multus has reported have none either, so a tenant freed them by removing both of its annotations in one write.
  The script "tenant removes both annotations of Multus in one write" covers that.

## What no input shows

- What a record said before the agent first saw the pod bound. HAMi's requests give a lower bound, which the adapter applies.
- Whether a pod with `spec.nodeName` and an empty status was admitted before the agent's first start.
- Who will get a volume that is never erased. Forgetting its history would turn the next tenant's `volume-conflict` into `safe`, so it is kept.
