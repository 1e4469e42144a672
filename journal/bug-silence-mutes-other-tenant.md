# A silence of one tenant muted another tenant's breach

**Found by** an independent tester (a model).

**How it showed.** A snapshot had one privileged pod of a silenced tenant, and one of another tenant on another node. Neither paged, and a webhook of
alerts got nothing.

**Cause.** A silence was matched against the tenants of the whole alert.

**Fix.** It is matched against each subject's own tenants. Subjects that an alert omits count as silenced only if the alert has one tenant.

**Tests.** `TestSilenceOfOneTenantDoesNotMuteAnothersBreach`.

**Cost.** A member of an incident stores up to 16 tenants. One with more is still matched by those of its incident.
