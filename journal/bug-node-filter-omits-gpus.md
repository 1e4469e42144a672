# A node's filter and silence omitted its GPUs

**Found by** an independent tester (a model), on a real API server.

**Symptom.** `findings`, `alerts` and `incidents` with `--node` omitted an over-committed KAI card, and the node's silence did not mute it. So it was for `nvidia/NODE`, MIG instances and unhealthy cards.

**Cause.** Evidence has a node only if its counter's definition states one. These counters have no definition, or omit the node because it would keep their limits alive.

**Fix.** `Subject.GetNode` reads the node from the names that the agent gives to GPUs and virtual functions, as it did for host ports.

**Remaining.** Alerts that were stored earlier are not indexed by that node. A conflict of UUIDs needed [another fix](bug-node-filter-omits-uuid-conflict.md).

**Test.** `TestNodeIsReadFromTheNameOfACounter` in `api` fails without the fix.

**Cost.** Another source's device counter with one of those six prefixes is read in the same way.
