# A node that was never published looked checked

**Found by** a review of the known issues (a model).

**How it showed.** Each `bind` on such a node was `safe`, and neither the status nor a finding said that nothing had been compared.

**Cause.** The node's first `put_node` is evaluated for those pods. Nothing stood for that evaluation while it was outstanding.

**Fix.** The ledger states a coverage gap that names such nodes. The verdicts stay, because a source may send a pod shortly before its node, and the `put_node` is then the violation.
A pinned limit cannot decide earlier: a request of 500 under a pinned limit of 4 fits a node in thousandths, and exceeds one in whole units.

**Test.** `TestPodsOnUnknownNodesAreACoverageGap`.

**Cost.** One test of a flag for each bind, and a set of those nodes, which is not stored.
