# An old heartbeat made a silent cluster current

**Found by** an independent tester (a model).

**How it showed.** A paused or cut-off node committed a heartbeat up to a minute late, or TCP delivered one after a partition, and the cluster read `current` for 5 s. Heartbeats far below the end of the chain kept it `current` for good.

**Cause.** The status dated a heartbeat by its commit, and ignored its version.

**Fix.** The receiving node stamps it with the cell's time, and the status takes the earlier of that and the commit. The cluster ignores a heartbeat below an end that its chain had
at least 2 s before, and one whose `time` shows a transit 2 s longer than usual. Comparing `time` with the cell's clock directly was rejected: a source with a slow clock would never be `current`.
A heartbeat without `time` that is delayed before it reaches a node cannot be detected.

**Test.** `TestHeartbeatThatCommitsLateCountsFromItsArrival`, `TestHeartbeatBelowAnOldChainEndDoesNotCount`, `TestDelayedHeartbeatDoesNotCountWhateverTheSourceClock`.

**Cost.** One byte for each batch in the log, six with a heartbeat, and a further field in results.

**First attempt.** It sampled the chain's end only at heartbeats, as a tester (a model) found: `TestOldHeartbeatAfterBacklogDoesNotCount`.
