# Truncated lists of tenants and nodes matched unaffected names

**Found by** a review of the manual's caveats, and by a tester in the console (models).

**How it showed.** An alert with 1,000 tenants was visible to the token of any tenant with a later name, and the 1,001st missed its incident. A storm of 1,290 nodes was listed for a healthy node.

**Cause.** Lists ended at 1,000 tenants and 256 nodes, and readers took a full list to contain any later name. Two views stopped after 1,000 *holds* or users, in no order of names, and an incident stopped at 10,000 tenants.

| Option | Outcome |
|---|---|
| Read a full list literally | Rejected earlier: an affected tenant misses its alert. |
| Store each set once, and refer to it | Not built. Results already store a list as its difference from the previous one, and the feed's lines must stand alone. |
| Complete lists, bounded only by the bytes of one alert | Built and run. 20,000 tenants bound one pod each to one full node: 68 s, and a peak of 3.7 GiB at a limit of 4 GiB. A step holds all its alerts, and each had another list. |
| Shorter steps for a ledger with many tenants | Not built: one transaction can add the tenants within the step. |
| Also at most 4,000 tenants for one subject | Chosen. The same run: 4.6 s and 1.6 GiB, against 2.3 s and 1.1 GiB for 0.3.0. The worst case, 15,000 binds that each change a list of 4,000: 6.1 s and 1.8 GiB, against 2.4 s and 1.0 GiB. Each is one run on a loaded machine. |

**Fix.** The views give every name, and one function bounds an alert's lists. From feature version 4 it truncates them only for such a subject, or beyond [1 MiB](large-alert-blocked-a-move.md). `complete_lists` tells a complete list of 1,000 names from a truncated one. Findings are never truncated. A device with 1,000 holds caches its tenants, so many conflicts on it stay linear.

**Tests.** `TestAlertListsExactlyItsTenantsAndNodes`, `TestAlertsOfOneSubjectHaveBoundedLists` and `TestDeviceConflictFollowsTheTenantsOfManyHolds` in `internal/engine/ledger`, `TestIncidentKeepsAllItsNodesAndTenants` in `internal/alerting/incident`, and `TestTenantFiltersAreExactForAnAlertWithManyTenants` and `TestLargeStormMatchesOnlyItsNodes` in `internal/cell/server`.

**Cost.** `BenchmarkAlertStorm`, three alternating runs on a loaded machine: 3.6 to 4.9 µs of CPU time for each action before, and 4.3 to 5.1 µs after. Each alert of a counter with T tenants has up to 4,000 names instead of 1,000, and takes time in proportion to T. Results have a flag for each alert, and the violations in Parquet a column.

**Remaining.** An alert that an earlier release stored cannot be corrected: two breaches that differ only in their 1,001st tenant gave the same bytes. Beyond the two bounds the former behavior applies. Lifting the first needs alerts that refer to a stored set.
