# Truncated lists of tenants and nodes matched unaffected names

**Found by** a review of the manual's caveats, and by a tester in the console (models).

**How it showed.** An alert with 1,000 tenants was visible to the token of any tenant with a later name, and the 1,001st missed its incident. A storm of 1,290 nodes was listed for a healthy node.

**Cause.** Lists ended at 1,000 tenants and 256 nodes, and readers took a full list to contain any later name. Two views stopped after 1,000 *holds* or users, in no order of names, and an incident stopped at 10,000 tenants.

| Option | Outcome |
|---|---|
| Read a full list literally | Rejected earlier: an affected tenant misses its alert. |
| Store each set once, and refer to it | Not built. Results already store a list as its difference from the previous one, and the feed's lines must stand alone. |
| Complete lists, bounded by bytes | Chosen. |

**Fix.** The views give every name, and one function bounds an alert's lists. From feature version 4 it truncates them only beyond 4 MiB, which keeps a result within one entry of the control log. `complete_lists` tells a complete list of 1,000 names from a truncated one. Findings are never truncated. A device with 1,000 holds caches its tenants, so many conflicts on it stay linear.

**Tests.** `TestAlertListsExactlyItsTenantsAndNodes` and `TestDeviceConflictFollowsTheTenantsOfManyHolds` in `internal/engine/ledger`, `TestIncidentKeepsAllItsNodesAndTenants` in `internal/alerting/incident`, and `TestTenantFiltersAreExactForAnAlertWithManyTenants` and `TestLargeStormMatchesOnlyItsNodes` in `internal/cell/server`.

**Cost.** Each alert of a counter with T tenants has T names, no longer at most 1,000. Results have a flag for each alert, and the violations in Parquet a column.

**Remaining.** An alert that an earlier release stored cannot be corrected: two breaches that differ only in their 1,001st tenant gave the same bytes. Beyond 4 MiB the former behavior applies.
