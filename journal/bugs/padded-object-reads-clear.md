# Padding hid a violation, and resolved its incident

- **Found:** A test on a real API server: with 512 KiB of padding, an open policy, a foreign RoleBinding and a privileged pod each read `clear`. So did an Ingress that repeats one path 4,096 times before it takes a hostname.
- **Cause:** A body that was too large was dropped, which is a removal, and its gap named no rule. The cap on paths counted repetitions, and dropped the rest.
- **Fix:** The ledger keeps what such an object stated, its commit is `unchecked`, and its tenant pages as lost coverage ([design](../object-limits.md)). The cap on paths is gone. All three read `unchecked`, the incident stayed open, and the Ingress raised `traffic-capture`.
- **Test:** `TestLargeObjects` ("padded…", "repeated paths…"), `TestUnevaluatedObjectsPageForEachTenantAndHideNoOtherLoss`, `TestUnevaluatedObjectKeepsOnlyItsTenantsIncidentsOpen`.
- **Cost:** Needs feature version 4.
