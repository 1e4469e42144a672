# A tenant saw another tenant's incidents and rules as its own

**Found by** an independent tester (a model), with tenants' tokens on a running cell.

**How it showed.** One bind over-committed a shared node and broke two rules of globex. acme's token listed all three incidents. A small holder's alert had the other tenant's `quota-exceeded` and no node.

**Cause.** Tenants belonged to the alert, and each incident and each guess of the scope took them all.

**Fix.** [Each breach has its own](../breach-tenants.md), from feature version 4. For earlier alerts, a tenant that no evidence names gets only the counters with unlisted holders.

**Test.** `TestTenantGetsExactlyTheBreachesThatAffectIt` and `TestSmallHolderOfAnEarlierAlertGetsOnlyTheSharedCounter` in `internal/alerting/incident`.

**Cost.** An alert of several breaches is longer. Incidents that are open at the upgrade keep their tenants.
