# Policies that the plug-in discards counted as protection

- **Found:** A comparison of the adapters with the source of Cilium and Calico.
- **Showed:** A pod whose only policy had an `except` outside its block, the HTTP path `/api/**`, or in Calico a port without a protocol, read `safe`.
- **Cause:** The adapter had a few of Cilium's checks, and none of Calico's.
- **Fix:** `policy_cilium_validation.go` has the checks of `Rule.Sanitize` and of the parsers of NetworkPolicies and ClusterNetworkPolicies. `policy_calico_validation.go` has Felix's conversion and the validation of its result.
  Some checks depend on Cilium's settings. Its operator has the same settings and writes the condition `Valid`, so that decides those, and the defaults apply without it.
  An invalid Calico selector was a coverage gap before. Felix discards its policy, so the pod is now `network-unprotected`.
- **Test:** `testdata/scripts/enforced-policies.txt`. The generators draw invalid policies beside valid look-alikes.
- **Cost:** The checks are linear in the object, apart from regular expressions, whose Unicode classes and folded ranges are charged before they are parsed.
