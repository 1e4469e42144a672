# Features of network plug-ins gave no sign

- **Found:** A review of the support matrix.
- **Showed:** Calico's network sets, Kube-OVN's security groups, ACLs and static routes, route advertisements, and two definitions for one VLAN can connect tenants. The coverage named none.
- **Fix:** `network_gaps.go` names the affected objects, from kinds that the agent already reads. Following network sets was rejected: it needs a new permission, and any tenant's set would evaluate every Calico policy again.
- **Test:** The scripts "… stated gap" in `testdata/scripts/enforced-policies.txt`.
- **Cost:** None of these is evaluated. The notes name no rule, so they neither page nor make a window `unchecked`.
