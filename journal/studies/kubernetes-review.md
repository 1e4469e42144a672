# An independent check of the Kubernetes adapters

## The problem

The adapters passed the 71 cases that they were written against. That says little about the same faults in other shapes: another encoding,
another order of commits, an agent that starts in the middle.

## Method

The expected verdicts were written from the requirements, the manual and knowledge of Kubernetes' and the schedulers' behaviour, before the adapters were read.
They are model-labelled. A second, smaller batch followed the reading.

Go tests with typed objects took about ten lines for each commit, and JSON cases need an API server each. So the tests are
[scripts](../../internal/source/kube/adapters/testdata/scripts/README.md) with one line for each commit. Each runs uninterrupted; with a snapshot, with a restart of
mapper and ledger, and with a new epoch before every line; and with the agent attached before each line. All of them take about 3 s.
The variants cost nothing to write. They found one fault that the plain run cannot show (the first below), and no difference between a restarted mapper and one that followed.

Thirteen cases that depend on the server (defaulting, the classes that it assigns, a Binding with annotations, timestamps, finalizers, `v1beta1`) joined the 71.

## Faults found and fixed

| Fault | Kind | Found by | Fix |
|---|---|---|---|
| A stale pod on a Node that returned took its address back at the next snapshot | False warning | Snapshot variant | The suppression existed only in the diff. The state now compares the Node's creation with the pod's binding and sandbox. |
| A dedicated Node returned before its label, under a stale pod with host access | False critical | Script | Such a pod keeps its own node. |
| Partitions with their GPU's `uuid` in two slices conflicted | False critical | Reading | The `uuid` is cleared for the pool, not for each slice. |
| HAMi charged the init peak again while a rebooted pod's container was `terminated` | False critical | Script, reading | A terminated container proves initialization too. |
| A retained volume was rebound in a namespace that another tenant had created again | Missed | Script | The holder's name has the claim's UID, and a new name selects the tenant again. |
| In-tree disks and Fibre Channel LUNs had no identity, and no gap said so | Missed | Script | They have one; the remaining types are a gap. |
| A resize that was granted while any container had no status was never charged until all had one | Missed | Script | `observedGeneration` without `PodResizePending` is a grant. |
| NVIDIA's joint counter lost a dropped GPU's claim, and vanished during a kubelet's restart | Missed | Script, reading | Claims are charged by the driver's naming when the device is unlisted. |
| A Koordinator pod could name any pod as its reservation, and hide the overlap | Missed, by a tenant | Reading | Only reservations have a holder that can be drawn from. |
| A capacity of 0 without an allocatable amount was not retained | Missed | Script | Both lists are read. |
| Approving certificates and writing Capsule's tenants did not count as escalation; two spellings of a host address differed | Missed | Script, reading | Listed; parsed. |
| Allocation annotations, `network-status` and Kueue's slice annotation are tenant-writable, and a whole-GPU pod could drop its record, all without a note | Silent | Reading | Coverage gaps. |
| An unmarked default attachment of Multus was a second subject for one duplicate address | Two findings | Reading | `eth0` is the default. |
| Each cluster-wide foreign policy's commit matched every namespace against every such policy; each NetworkPolicy's commit evaluated every pod of its namespace | Quadratic | Reading, not measured | Selections are indexed by a required label. Pods under a default-deny policy read no other selector. |

## Options rejected

- **The claim's UID in a volume's holder ID.** Removing a holder is what erases a volume with the policy `Delete`, so a rebinding would have erased its history.
  Completing a `claimRef` would also have alerted twice.
- **`startTime` to recognize a stale pod.** It is the kubelet's clock, and does not change with a new sandbox.
- **A changed grant of one container as proof that the whole spec is granted.** A second resize can commit before the first one's status.
- **A grant whenever `PodResizePending` is absent.** The recording of real kubelets shows that a deleted pod loses the condition without a grant (version 21372).

## Wrong expectations

Three scripts were wrong, not the code: two omitted what the API server sets (`qosClass`, the namespace's name label), and one expected no alert for a second
unprotected pod. Each pod alerts, and the namespace is one incident.

## Left as it is

- A device that has no `uuid` when it is allocated, because it is unlisted or its driver is older, gets one only at a snapshot. Until then a rename hides it.
  Tracking every such claim would cost memory in all clusters without UUIDs.

Lost windows, the cluster's identity, probes and the charts have their own tests, and were not examined again.
