# Verdicts that no input decides

The agent's output is a function of the objects that it has seen. In each row both histories give it the same ones, and they need different verdicts, so no mapping is right in both.
A review of the known issues found all of them. The expected failures in the adapters' `testdata` have the first history of each.

| Input | One history | The other | What is done |
|---|---|---|---|
| A snapshot has a pod with a node, no manager of `spec.nodeName`, no `PodScheduled` and no start time. It exceeds its node. | Mutating admission set the node, and the kubelet will reject the pod: safe. | A scheduler bound it, and a client erased the conditions: a violation. Neither step leaves an entry in `managedFields`. | It is charged, and raises the warning `admission-overcommit` where it used to be critical. |
| A node with 2 GPUs has no capacity of `nvidia.com/gpu`, no label of replicas, and a pod with 2 units and no device IDs. DRA allocates a GPU. | The plug-in had 8 units, so the pod has half a GPU: safe. | It had 2, so the pod has both: a violation. | It alerts, unless the pod's status shows replica IDs. |
| A slice with the repeated set name `gpu` and the held device `a0` is replaced by one with `a1`, which is allocated. | The driver renamed the partitions of one card: a violation. | The card was replaced: safe. Slice names are generated, and the set's name is that of every card. | It is `safe`, with a coverage gap for the driver. |
| A snapshot has two pods and a quota of one, all from the same second. | The quota came last: safe. | It came first: a violation. | It alerts, and states both. |
| A claim names a device that an incomplete generation does not list. | The next slice will list it: safe. | The driver has withdrawn it: a violation. | The same. A verdict cannot wait for a later commit. |

After the kubelet has admitted a pod of the first row, its status has `PodScheduled` too, and a snapshot took that for a binding. On an API server of 1.34, the kubelet's entry in `managedFields` owns that condition
only if it did not exist before. Such a pod now raises the warning too (`mutated-pods.txt`). That costs one search in the status entry of each pod, and needs feature version 4.

## An object beyond its limits

To find every later conflict of a route with *n* hostnames, the agent must either keep something of each or read the object again at each commit. An object of 1.5 MiB has tens of thousands, and a tenant can have any number of objects.
So a bound for each tenant and a check of all its hostnames exclude each other: two routes that differ only in a hostname that was not kept leave the same state.
Claiming the whole listener instead would page every other tenant falsely. The miss is not silent, since the commit and the windows read `unchecked` and the tenant pages.
