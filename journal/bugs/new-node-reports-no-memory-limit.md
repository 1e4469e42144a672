# A node that had just started reported a memory limit of 0

**Found by** a reviewer who repeated `TestNewClustersGoToTheirPinOrTheLeastLoadedCell` on a busy machine. One of 11 runs failed after 0.37 s, so [no load had timed out](placement-test-failed-under-load.md).

**Effect.** For up to 100 ms after its start, a cell with one cluster counted as the most loaded, so a new cluster went to a busier cell. A move to it would have skipped the check of its memory.

**Cause.** The status took the limit from the health, which has it only from the first tick after the state is loaded. A simulated node was ready with a limit of 0. The failed run did not log its loads, so this cause is inferred from its times.

**Fix.** The status takes the limit from the options.

**Test.** `TestStatusHasTheMemoryLimitBeforeTheFirstTick`.

**Cost.** None.
