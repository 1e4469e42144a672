# The alerts of acknowledged actions filled every disk

**Found by** a tester (a model), on disks of 300 MiB.

**How it showed.** A gap filled, and the alerts of its 1.5 million violations took every disk to 0 bytes. Quorum was lost, so the retention could not be lowered.

**Cause.** Only admission read the free space. A waiting action takes 20 bytes, and its alert several hundred.

**Fix.** Below twice the reserve, no node proposes the results of a cluster that has over 1 MiB of unpublished alerts, which stops that cluster. Other results, checkpoints and configurations go on.

| Attempt | Outcome after the retention was lowered |
|---|---|
| Wait only while every majority has such a disk | The backlog resumed by itself. The node whose checkpoints came last fell to 0 bytes, while the others had room. |
| Also wait up to 2 minutes for any disk | The backlog resumed by itself, and no disk fell below 42 MiB. |

**Regression,** found by an independent tester (a model). The waiting alerts filled the pools for the output of tasks, so a cluster with 200 safe actions waited too. They now have a bound of their own.

**Tests.** `TestBacklogsThatWaitForDiskSpaceStopNoOtherCluster`, `TestBacklogOfAlertsWaitsForDiskSpace`, `TestBacklogOfAlertsWaitsOnlyBrieflyForAMinorityOfTheDisks`.

**Cost.** A cluster with such a backlog reads `unchecked` while it waits.
