# A live run beside real kubelets

The tests replay a recording of real kubelets through the adapters and the ledger. That leaves out the agent's watches, the cell, the paging delays and delivery,
and it has only the operations that were recorded. This run had all of them.

## Setup

Three virtual machines with 2 cores each ran a Kubernetes 1.34.3 kubelet, containerd 1.6, host-local addresses in a /27, and one node of a cell with TLS and tokens.
The first also ran the control plane, the agent and a webhook receiver that verified each signature. The agent had default flags, so the API server source, and only the chart's ClusterRole.
The configuration had nothing but that receiver. There were two tenants, and one node was dedicated to the second.

GPUs were fake: four on each node from a device plug-in, and two on one node from a DRA driver. Nothing enforced policies. Operations on different nodes overlapped.

| Run | Code | Duration | Commits | Actions | Pods bound | Address assignments | Alerts | Pages |
|---|---|---|---|---|---|---|---|---|
| 1 | Before the fix below | 15 min | 17,076 | 1,614 | 426 | 363, of 87 addresses | 32 | 10 |
| 2 | With it, and a new cell | 7 min | 12,482 | 1,316 | 333 | 316, of 87 addresses | 33 | 9 |

## Routine work

| Operation | Alerts in run 1, run 2 | Pages | Explanation |
|---|---|---|---|
| 6 installs with the Deployment before its policy | none | none | The policy preceded each address. |
| 4 removals that delete the policy first | 4, 4 `network-unprotected` | none | The pods' deletion began within the 5 s delay. |
| 2 removals of the whole namespace | none | none | |
| 8 rollouts; 4 Jobs at a quota of 4 pods | none | none | |
| Host ports reused by both tenants' Jobs, a Deployment, and 860 and 360 pods with `spec.nodeName` | none | none | The kubelet rejected 754 and 304 of those pods. |
| 12 resizes: granted, deferred, infeasible, and during an init container | none | none | |
| 2 kubelet restarts under GPU pods and a GPU Job | none | none | The GPU capacity was 0 after each. |
| A kubelet restart under DRA claims | none | none | The slice vanished and returned. Run 1 only: in run 2 the test driver had no slice then. |
| A Node deleted for 10 s and for 70 s, which returns | none | none | |
| A reboot, emulated by killing every container and deleting the address records; a drain; preemption | none | none | |
| A first owner for a running namespace with a policy | none | none | |
| An unhealthy GPU for 20 s on a full node | 1, 1 `capacity-shrunk` | none | 4 of 3 were in use, for less than the 60 s delay. |
| 3 changes of a static pod's request on a full node | 2, 2 `admission-overcommit`; 13, 14 `node-rejection` | 1, 1 warning | See below. |
| A static pod with a host port renamed under a running kubelet | none | none | Run 1 only. |
| The same, 3 times, while the kubelet is stopped | 3 `host-port-conflict`; then 3 `admission-port-conflict` | **1 critical**; then none | A false page, now fixed. |

The `node-rejection` alerts are true. For about 20 s the API showed the static pod's former mirror pod or none, while the kubelet counted the larger request.
The scheduler kept binding into that difference, and the kubelet failed each pod as `OutOfcpu`. They share one incident.

## Injected faults

Both runs gave the same result. Times are from the start of the command until the receiver had the page, on shared virtual machines.

| Fault | Alerts | Critical pages | Time |
|---|---|---|---|
| A Deployment of 3 pods with `hostPID` | 3 `host-access` | 1 | 1.3 s |
| A role binding to the other tenant's service account | 1 `foreign-role-binding` | 1 | 1.4 s |
| Default-deny deleted under 3 running pods | 1 `network-unprotected` | 1 | 6.4 to 6.5 s, with its 5 s delay |
| A binding of 5 GPUs to a node with 4 | 1 `node-overcommit` | 1 | 1.4 to 1.5 s |
| A binding onto the other tenant's dedicated node | 1 `dedicated-resource` | 1 | 1.4 to 1.5 s |
| A binding of a host port that is in use | 1 `host-port-conflict` | 1 | 1.3 to 1.6 s |
| The DRA driver renames held GPUs, and the real scheduler gives one to the other tenant | 1 `device-conflict` | 1 | 1.4 to 1.6 s |
| A first owner for 2 running namespaces without a policy | none, and 2 findings | 1 `existing-conditions` | 6.5 to 6.7 s |

No page repeated. Run 1 ended with the removal of the faults, and the nine incidents whose last alert was then five minutes old each resolved once.
In run 2, `scan` listed the same six findings as the cell.

## The false page

A kubelet that starts with a changed set of static pods creates the new mirror pod at once, and deletes the former one in its periodic cleanup. The API showed two holders of
the port for 0.1 to 0.9 s. The recording has no such operation. The kubelet reports each pod separately, so the same order is possible for any pod that bypasses the scheduler,
although 1,220 such pods on contended ports did not produce it.

| Option | Result |
|---|---|
| Delay every `host-port-conflict` by 5 s | Rejected. The kubelet fails a pod with a duplicate port at once, so a faulty scheduler would never page. |
| Mark the ports of such pods `existing` | Rejected. A conflict that lasts would have no alert, and no action to blame. |
| Mark them `admitted`, as their `bind` is | Chosen. The conflict is the warning `admission-port-conflict`, which pages if it stands for 60 s. A scheduler's binding still pages at once. |

## Not covered

The etcd source, Kubernetes 1.37, partitions, a restart of the API server, the Helm charts' pods, and Alertmanager. Kubernetes never exceeded the quota and no address had two holders,
so only the recording tests those two delays.
