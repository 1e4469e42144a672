# A tenant could not find an intruder by its own node

**Found by** an independent tester (a model), on a running cell.

**How it showed.** A pod of globex ran on a node of acme. acme's `findings --node` and `alerts --node` were empty.

**Cause.** The scope removed the node together with the foreign subject.

**Fix.** It keeps the nodes of evidence that involves the tenant.

**Test.** `TestOwnerFindsIntruderByNodeAndForeignWriteByTenant` in `internal/alerting/incident`.
