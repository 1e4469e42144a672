# Cilium's audit mode gave no sign

- **Found:** A review of the support matrix.
- **Showed:** With `policy-audit-mode` or `enable-policy: never`, Cilium drops nothing, and the coverage did not name those settings.
- **Cause:** They are in a ConfigMap, in the agent's arguments, or set for one endpoint through its local socket. Cilium 1.20 writes none of them to a CiliumNode or a CiliumEndpoint.
- **Fix:** A cluster with a CiliumNode or a policy of Cilium has a coverage note that names them. No verdict can follow them: `cilium-dbg endpoint config ID PolicyAuditMode=Enabled` commits nothing, so a cluster with it and one without give the agent the same input.
- **Test:** "Cilium's settings are a stated gap" in `testdata/scripts/enforced-policies.txt`.
