# A tenant got the counts of the whole cluster

**Found by** a review of the manual's caveats (a model).

**How it showed.** If counting a tenant's findings took over 500 ms, or a cell was unreachable, its status had everybody's counts.

**Cause.** That was the fallback, so that a count was never too low.

**Fix.** The status has no counts then, and the cluster reads `unchecked`, with the reason `findings-uncounted` unless it has another.

**Test.** `TestTenantGetsNoCountsOfOthersIfItsOwnAreUnknown` in `internal/cell/server`, `TestRuleNamesShowNoOtherTenant` in `internal/cell/scope`.

**Cost.** Findings have no index by tenant, so a tenant of a cluster with very many of them can read `unchecked` often.
