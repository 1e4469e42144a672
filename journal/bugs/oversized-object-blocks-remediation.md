# One tenant's oversized object blocked all remediation

- **Found:** A test of the [object limits](../object-limits.md) on a real API server: with one tenant's Ingress of 12,000 paths, `remediate --apply` refused another tenant's incident.
- **Cause:** The command refuses during any loss of coverage, and a tenant can now cause one.
- **Fix:** It ignores the unevaluated objects of tenants that the incident does not affect, if no other gap names a rule.
- **Test:** `TestOnlyAnotherTenantsObjectIsNoLossForAnIncident`.
- **Cost:** None. An affected tenant's object still blocks it, since its pods' charges may be outdated.
