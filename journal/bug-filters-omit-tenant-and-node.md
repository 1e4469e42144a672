# The filters `tenant` and `node` omitted what matched

**Found by** an independent tester (a model).

**How it showed.** `findings --tenant` printed "No findings." for the smallest of ten tenants on an over-committed node. `--node` omitted a `host-port-conflict` on that node, and a silence of the node did not match it.

**Cause.** A finding listed only the tenants of its five largest holders. A host port names its node only in its counter.

**Fix.** A finding lists up to 1,000 tenants, like an alert. The filters read the node from the counter of a host port.

**Test.** `TestFiltersFindSmallHoldersAndTheNodeOfAHostPort`.

**Cost.** Findings on shared counters are larger.

**Still open.** If one action breaks a rule on more than five nodes, `alerts` and `incidents` with `--node` omit those without evidence
(`node_filter_omits_omitted_evidence.py`). A list of nodes in each alert would fix it. That was not built.
