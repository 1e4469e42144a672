# A returning node paged for a resource that it had yet to publish

**Found by** an independent tester (a model), on a cell of three. [An earlier fix](bug-bind-precedes-node.md) caused it.

**How it showed.** A node is deleted, a `bind` of one GPU commits, and the node returns with `gpu` only in `retained`. That is a critical `node-overcommit`, 1 of 0.

**Cause.** The earlier `bind` was evaluated against the 0 that stands for an unknown retained limit.

**Fix.** The request stays unchecked until the node publishes that resource or stops retaining it.

**Test.** `TestEarlierBindIsEvaluatedOnceRetainedResourceIsPublished` in `internal/engine/ledger`, and `test/model`.

**Cost.** Earlier commits cannot read a checkpoint with an `unchecked request` on a known node.

**Regression,** found by an independent tester (a model). If the node never published the resource, nothing alerted, and an `admitted` bind dropped the marks of requests that it did not raise.
The first `put_node` cannot tell the two cases apart, so it is now the warning `capacity-shrunk`, which pages only if it lasts. The same test shows both.

**Failed attempt** to remove the warning. Exempting the retained resource as that of a replaced node made the returning node `safe`. A node that never publishes it then had a critical finding without an alert or an activation.
Both have sent the same actions when that verdict is fixed, so no verdict is right for both. The attempt was not landed.
