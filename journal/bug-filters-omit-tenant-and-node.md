# The filters `tenant` and `node` omitted what matched

**Found by** an independent tester (a model).

**How it showed.** `findings --tenant` printed "No findings." for the smallest of ten tenants on an over-committed node. `--node` omitted a `host-port-conflict` on that node, and a silence of the node did not match it.

**Cause.** A finding listed only the tenants of its five largest holders. A host port names its node only in its counter.

**Fix.** A finding lists up to 1,000 tenants, like an alert. The filters read the node from the counter of a host port.

**Test.** `TestFiltersFindSmallHoldersAndTheNodeOfAHostPort`.

**Cost.** Findings on shared counters are larger.

The nodes of omitted evidence were [a further bug](bug-node-filter-omits-omitted-evidence.md).
