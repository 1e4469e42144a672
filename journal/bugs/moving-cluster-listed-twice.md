# A moving cluster is listed twice

**Found by** `bench --fleet` in a [run of three cells](../faults-at-full-load.md), which ended during an automatic move: the fleet's status listed one cluster in two cells.

**Cause.** The cells answer at different times, so the source can answer before it has released a cluster, and the target after it has taken it. The run did not keep the two entries, so this is inferred from the code.

**Fix.** An entry with the reason `moving` is left out if another cell lists that cluster. The fleet still reads `unchecked`. Two entries without that reason stay, since they may show a real conflict.

**Test.** `TestFleetStatusListsAMovingClusterOnce`.
