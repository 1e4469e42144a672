# The report of a small tenant omitted its violations

**Found by** two independent testers (models), on running cells.

**How it showed.** 40 tenants shared an over-committed node. For 36, `report --tenant` said "Violations: none".

**Cause.** The row copied the tenants of the evidence, which were those of the five largest holders.

**Fix.** It takes [the tenants of the rule's breaches](../breach-tenants.md), for Parquet too.

**Test.** `TestTenantGetsExactlyTheBreachesThatAffectIt` in `internal/alerting/incident`.

**Cost.** Longer rows. Periods that release 0.3.0 has indexed keep their short lists.
