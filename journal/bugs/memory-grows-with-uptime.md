# Memory grew with uptime

**Found by** a benchmark of 20 minutes at 300,000 actions/s, in which a node grew from 3.4 to 5.1 GiB.

**Cause.** Incidents build up for 15 minutes, pooled JSON buffers and cached rankings added to them, and the collector's headroom multiplied what it scans by five. [The study](../long-runs.md) has the profiles and each change.

**Fix.** Checkpoints stream the incidents, unused rankings expire sooner, and the headroom follows the rate of scanning.

**Cost.** About a fifth more collections at that load.

**Tests.** `incident`: `TestClusterIsEncodedOneRecordAtATime`. `node`: `TestSavedStateStreamsItsSnapshots`. `counter`: `TestOnlyReusedRankingsLastForTheCostOfAScan`. `host`: `TestOnlyABusyHeapWithManyPointersGetsFurtherHeadroom`.
