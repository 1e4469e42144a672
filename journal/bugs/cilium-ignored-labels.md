# Labels that Cilium ignores counted as protection

- **Found:** A comparison of the adapter with Cilium's source, and public reports of policies that select by `statefulset.kubernetes.io/pod-name`.
- **Showed:** A pod that only such a policy selected read `safe`, although every tenant could connect to it.
- **Cause:** Selectors were evaluated on a pod's labels. Cilium evaluates them on its identity, which `pkg/labelsfilter` filters. The oracle built identities without that filter, so it shared the mistake.
- **Fix:** An ignored key is absent in subjects and peers, also among a namespace's labels. NetworkPolicies and ClusterNetworkPolicies go through Cilium's selectors if a key has a special meaning and the cluster has a CiliumNode. Other policies do not depend on that node.
  The same review found that Cilium enforces the rules of a direction that `policyTypes` omits, and has no code for AdminNetworkPolicies.
- **Test:** `testdata/scripts/enforced-policies.txt`, the case `cilium-ignores-pod-name-label-of-only-policy`, and the oracle, which now has the filter.
- **Cost:** A cluster whose setting `labels` includes such a label gets a false alert. The setting is in a ConfigMap, which the agent does not read. A coverage note names each affected policy.
