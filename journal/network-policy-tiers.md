# Network policies as ordered tiers

## Problem

Release 0.2.0 evaluated only the ingress of NetworkPolicies. Any other kind switched `network-unprotected` off in the namespaces that it could select.
So one cluster-wide policy that admitted monitoring blinded the whole cluster, an allow rule of Cilium or Calico was never seen, and an open NetworkPolicy behind a deny rule paged.
Of eight model-labelled cases of policies and separate networks, it passed none.

## Options

| Option | Outcome |
|---|---|
| Keep the gaps, and also suppress `network-exposed` wherever a deny rule exists | Not built. It trades each false alert for a blind namespace, and a tenant could blind its own with one rule. |
| Evaluate pairs of existing pods | Not built. It is quadratic, and a policy would be safe until another tenant relabels a pod, which that tenant decides. |
| New action kinds for rules, evaluated by the ledger | Not built yet. It gives witnesses with ports, but needs a stored format and an index of its own. |
| Subtract deny rules symbolically in the agent, and send the rest as the selectors of `put_policy` | Chosen. Label selectors are closed under complement, so the difference is exact, and the ledger's index of namespaces still does the matching. No format changes. |

`engine/reachability` is pure and knows no dialect, so the ledger can take it over.

## Decisions

- **Two bounds.** A term that no constraint states, such as Calico's `starts with`, has a lower and an upper bound. Ingress uses the lower one and states a gap. Egress uses the upper one, so unknown egress is open.
  The first version gave an uncertain `Pass` one bound. The property test against a first-match interpreter failed after 1,074 cases: such a connection stayed in its tier and reached a later allow rule.
  A step now has one region that leaves the tier and another that enters the next. That passed 30,000 cases.
- **An earlier allow rule does not hide a later one.** Otherwise an allow-all admin policy would hide an unprotected pod in a cluster with one tenant, where `network-exposed` has nobody to name.
- **A pod is open only if no namespace is restricted.** If denials leave some senders, the ledger decides through the policy `(no policy)`. A made-up new tenant was considered instead, and rejected:
  whichever labels it gets, some correct denial, such as one that lists the other tenants, does not cover it.
- **A cluster-wide rule for some pods needs such a pod.** With hypothetical pods, the usual policy that opens the cluster's DNS would expose every tenant.
  The first version asked that once for each object, so one that also admitted monitoring to all pods paged for every tenant. Asking for each rule fails where an earlier denial narrows the pods.
  The allowed connections are now grouped by their constraints on the pod, and each group needs a pod.
- **What no label decides is a property of the connection**: its IP family, its source port, the name of its port, and whether its address is in a block. Each is one more binary constraint.
  Port names were first ports of their own, which missed a name behind a `Pass` of its number. A `Pass` for a part of the pod range was taken to match everything, which hid the allow rules after it.
  The family is a constraint only in a dual-stack cluster. Otherwise every denial would leave the absent family open.
- **Egress is summarized for each sender**, as confined with grants, or open. Listing the confined senders in each receiver is quadratic on a platform that isolates at the sender. Listing the open ones is empty there.
- **Cilium's ConfigMap is not read.** The agent follows whole kinds, and would need every ConfigMap of the cluster. It assumes the default mode, and a note names the policies for which the other matters.
- **A rule for DNS does not open a sender.** Nearly every egress policy allows port 53, or `k8s-app: kube-dns`, in all namespaces. As a grant it would be delivered to every receiver, which is quadratic, and would page each tenant. It is dropped, with a coverage note.
- **A namespace whose Kube-OVN VPC only its pods show is closed while it has none.** Retaining its last VPC would fill the lease with idle namespaces. A boundary in both directions hid an unprotected pod of another tenant, so its egress counts only for `network-exposed`.
- **An address block with many namespaces** is expanded by its own query. Raising the bound of the trie would have cost each pod's commit, also in clusters without such a block.

## Measurements

`BenchmarkPolicyCommit` has 5,000 tenants and 20,000 policies with egress rules. It times the mapper alone, in runs of 4 to 6 commits on a shared, busy machine of 32 cores.

| Commit | Mean |
|---|---|
| One NetworkPolicy | 0.15 ms |
| One namespace | 1.2 ms |
| An admin policy for all namespaces | 1.6 s and 2.2 s |

The last evaluates every namespace and policy again. In its profile, 45% is the mapper's replacing of outputs, more than half of it `reflect.DeepEqual`. Nothing was tuned.

### Evaluating only what a cluster-wide policy affects

The target is 100 ms. With 25,000 subjects that is 4 µs each, which is less than decoding one, so fewer had to run:

- Ingress and egress have their own indexes and subjects, and neither decodes the Namespace or republishes its labels.
- A policy reads the plan only if `MayRestrict` finds an overlap. A pod reads none if a tier isolates every pod.

With those, denying one port took 160 ms, and 124 ms after the mapper's subjects became more compact. Binding an object once and sorting pointers gave the rest. The two changes in the list were not measured apart.
The table has three alternating runs of 4 commits, on 6 threads of a busy machine. Both columns have the compact mapper.

| Commit | Before | After |
|---|---|---|
| One NetworkPolicy | 0.17 to 0.24 ms | 0.11 to 0.41 ms |
| One namespace | 0.24 to 0.37 ms | 0.28 to 0.57 ms |
| Deny ingress on a port that no policy opens | 1,246 to 1,399 ms | 77 to 88 ms |
| The same with 50,000 pods (one run) | 3,611 ms | 92 ms |
| Admit monitoring, which changes 5,000 bodies | 1,599 to 1,853 ms | 184 to 226 ms |
| Deny egress on one port | 1,087 to 1,227 ms | 448 to 501 ms |
| Deny all ingress, which affects all 20,000 policies | 1,466 to 1,846 ms | 1,139 to 1,279 ms |

The first version of the change and its predecessor gave equal bodies and gaps in 37,500 random states of admin, Cilium, Calico and Kubernetes policies.
The last three rows miss the target. An affected policy is decoded and compiled again, at about 60 µs, and egress recomputes each sender's grants. Namespaces with equal policies could share that work, which is not built.

[Policy oracles](policy-oracles.md) compares the results with other implementations.
