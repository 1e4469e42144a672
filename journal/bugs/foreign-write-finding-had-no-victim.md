# The finding of a foreign write had no victim

**Found by** an independent tester (a model), on a running cell.

**How it showed.** globex wrote a policy in acme's namespace. acme's token listed no finding, and the incident's report had no exposure of acme.

**Cause.** The query for a policy or namespace built its view without an owner.

**Fix.** It uses the namespace's owner, from feature version 4.

**Test.** `TestOwnerFindsIntruderByNodeAndForeignWriteByTenant` in `internal/alerting/incident`.
