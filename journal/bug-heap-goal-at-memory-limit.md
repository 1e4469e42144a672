# An alert storm took nodes past their memory limit

**Found by** CI.

**How it showed.** `TestLargeInput/AlertsWithLongNames` killed two nodes at 3 GiB, now and then, on 32 cores.

**Cause.** `GODEBUG=gctrace=1` showed a live heap of at most 700 MiB, and heaps of up to 2.3 GiB before a collection: it was garbage that grew.
The GC tuner allowed 112 MiB of headroom for each core, 3.5 GiB here, so only the runtime's limit stopped the heap. That limit is soft, omits the
executable, and was equal to `--memory-limit`. Also, a step counted each bind as 64 bytes whatever its names, so one step could build 16,384 large alerts.

**Fix.** The headroom is at most a sixth of `--memory-limit`, and the runtime's limit is a sixth below it. A bind or allocation with over
512 bytes of names counts with its real size.

**Test.** `TestHeapGoalStaysFarBelowTheMemoryLimitOnManyCores`, `TestRuntimeLimitLeavesRoomForTheLedgers`, `TestStepCountsTheBytesOfLongNames`.

**Cost.** More collections at top load on a node with under 672 MiB for each core. The speed was not measured.

**Later.** Once snapshots reported `unallocated-claim`, `ConditionsNearTheLimit` peaked at 2.7 GiB: one growing buffer had each subject twice. With chunks, and each subject once, it peaks at 2.0 GiB.
