# Policy oracles

## Problem

The evaluation of [network policies](network-policy-tiers.md) had been compared only with an interpreter of its own compiled rules. A wrong belief about a dialect passed every test.

## Design

`test/kubernetes/policies` draws a set of policies, commits it with pods, relabelled namespaces and deleted policies in a random order, and compares the ledger's findings with what an oracle says of the final state.
Each finding must also have had an alert. Plimsoll judges every pod that could exist, and an oracle only given ones, so each namespace has one pod of each class that the selectors can distinguish, and the ports are chosen alike.

| Attempt | Outcome |
|---|---|
| One test module that imports Plimsoll and both oracles | It does not compile. Cilium 1.20.6 needs client-go 0.36, and Plimsoll has 0.37. netpol-analyzer 1.4.4 needs network-policy-api 0.1.5, and Cilium 0.2.1. |
| One program for each oracle, in a module that does not require the main one | Chosen. No change of Plimsoll's requirements can break them. The test itself and the model of Calico run in every `go test`. |

The model of Calico was written from its source before its author, a model, had read the adapter. It first lacked the rule on long names of service accounts, which the comparison brought up.

## Disagreements

All appeared within the first 1,400 sets. Each has a script in `dialects.txt`.

| Oracle | Case | Plimsoll's error |
|---|---|---|
| All | All senders are confined, and an admin policy denies one port | False `network-unprotected`. The denial split the senders, and a part that matched no tenant counted as open. |
| Cilium | `toPorts` with an entry that lists no port | It was taken as every port, so a denial hid a violation. It matches none. |
| Cilium | A baseline `Accept` for a pod that a NetworkPolicy isolates | Missed. Cilium puts the default denial after the baseline, unlike the API's specification. |
| Cilium | `DoesNotExist` on the label of the service account | False `network-exposed` |
| Calico | A stored policy without `types` | False alerts. Felix applies it to both directions. |
| Calico | `has(projectcalico.org/serviceaccount)` | The label is absent for a name of 63 bytes or more, so such a pod was taken as protected. |

Reading the sources for the harness showed four more, which were fixed before the generator reached them: policies that Cilium rejects as a whole, an empty list of peers beside another list,
the namespace that Cilium overwrites in a subject, and the name by which Calico orders a NetworkPolicy. Calico's older releases prefix that name, so at the order 1,000 exactly they can differ.

The first generators drew only valid policies and ordinary labels, and the Cilium program lacked the label filter. So 100,000 sets agreed while [ignored labels](bugs/cilium-ignored-labels.md) and [discarded policies](bugs/discarded-policies.md) counted as protection.
They now draw those, reserved keys, and Calico's address forms and invalid selectors. That run found one more error, after 5,860 sets: a Calico tier that does not exist follows even those without an order.

The test also tolerated alerts for a sender whose egress names no label of a namespace: 3,167 pairs under Cilium. It [no longer does](bugs/open-sender-ignored-ports.md).

Calico's oracle is still a model, and its invalid input was added by the author of the adapter's validation, so the two can share a misreading. That validation also agreed with the 100 valid and 26 invalid selectors of Calico 3.32.4's parser tests, in one run.

Not generated: named ports, port 53, pods with IPv6, blocks that cover a part of the pod range, equal priorities, services, and Calico's substring operators.

## Results

After the fixes there is no disagreement. The table counts ordered pairs of tenants by their outcome.

| Oracle | Sets | Isolated | Exposed | Unprotected |
|---|---|---|---|---|
| Cilium 1.20.6 | 100,000 | 436,364 | 96,950 | 66,686 |
| netpol-analyzer 1.4.4, with admin policies | 100,000 | 416,791 | 120,641 | 62,568 |
| The same, with address blocks under Cilium | 2,000 | 7,763 | 2,664 | 1,573 |
| Model of Calico | 100,000 | 451,219 | 77,685 | 71,096 |
| The same, with a tenant that has two namespaces | 2,000 | 4,584 | 814 | 602 |

`make bench-policies` adds one NetworkPolicy to 5,000 namespaces with 20,000 policies. These are the medians of five changes, in three runs on a busy machine of 32 cores.

| Implementation | What it computes | Time | Ratio |
|---|---|---|---|
| Plimsoll | The action and the ledger's alert | 0.17 to 0.28 ms | 1 |
| Cilium | The policy map of the affected pod, without a former map to start from | 3.7 to 4.4 ms | 16 to 22 |
| netpol-analyzer | The connections from each pod to the affected one | 292 to 356 ms | 1,270 to 1,700 |

Neither oracle is built to answer Plimsoll's question, so the ratios compare different amounts of work.
