# The audit stream missed one write and paged for two harmless requests

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A restarted agent discarded a write across tenants if the namespace had been annotated since. | It dated the ownership from the newest entry of `managedFields`, whatever that entry owned. | Only the managers of the tenant label count, if it has any. |
| A service account that a pattern gave a second tenant paged for a write into its own namespace. | A matching pattern replaced the namespace's tenant. | It belongs to both. |
| A dry-run eviction paged. | Its option is in the body, which was neither logged nor read. | The policy logs the body of an eviction, and the agent reads it. |

**Test.** `writes_test.go` in `internal/source/kube/audit`.

**Cost.** The audit policy has one more rule, and logs each eviction's request.
