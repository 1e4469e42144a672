# Many small snapshots took quadratic time

**Found by** an independent tester (a model).

**How it showed.** `check` took 25 s for 40,000 snapshots of one pod.

**Cause.** Each snapshot is a step, and each step measured all that still waited.

**Fix.** While more than 16 drain, the state keeps the measurement of the first step.

**Test.** `TestManyWaitingSnapshotsDrainInLinearMemory`.

**Cost.** Their memory stays reserved until the last 16.
