# Network policies missed pod addresses and recreated namespaces

**Found by** an independent tester (a model). The manual had listed the first as a limit.

| Symptom | Cause | Fix |
|---|---|---|
| An `ipBlock` that contained another tenant's pod was `safe` where the network plug-in assigns addresses itself. | Only `spec.podCIDRs` and `--pod-cidr` counted as pod addresses. | A block also admits others while another tenant's pod has an address in it. |
| After a namespace was deleted and created under policies that a finalizer had kept, `network-exposed` was missed. | The ledger forgets a namespace with its policies, and the agent saw no change in them. | The namespace's creation restates them. |

Widening each address to its subnet would have been simpler, but pods can share a subnet with nodes and load balancers, which policies rightly admit.
So the addresses form a trie of indexes with one level for each byte. A policy is evaluated again only if the tenants in its block change between none, one and several.

**Test.** `TestScripts/policies` in `internal/source/kube/adapters`.

**Cost.** One index value for each address of a tenant's pod. With the other changes to the mapping, `BenchmarkLoad` went from 1,445 to 1,680 bytes of heap a pod (one run each).
