# No relief in a busy fleet

**Found by** the [run of ten cells](../growing-a-fleet.md#ten-cells-with-automatic-balancing). A cell had a p50 of 1 s for 40 s, no cluster left it, and no log said why.

**Cause.** A target had to stay below a utilization of 60%, and have no lagging cluster. A healthy cell at 300,000 actions/s reads 58 to 68%, and among 600 clusters one often lags.
The opposite mistake was there too: a restarted node replays on all cores, so its cell counted as overloaded, and shed clusters while it had only a bare majority.

**Fix.** A target may exceed 60% while it stays 10 points below what the source keeps, and a hundredth of its clusters may lag. A node that is catching up counts only after two minutes, and a cell with a node that is down or catching up takes no clusters.
The directory logs each obstacle once a minute. A cell that does not answer no longer resets the other cells' counts.

With that, three cells showed a further fault. A burst of initial state caused a plan that ran for 100 s, long after its source had recovered, and delayed the relief of a cell that had really become slow by 45 s.
The directory now measures every 5 s during the moves, skips those that are no longer useful, and ends a plan after a minute.

A gap of 15 points, as between the two fixed limits, would take only 5% of the load off a lagging cell among cells at 68%. With 10 it is 11%. Both figures are computed.

**Tests.** `TestSlowCellOfABusyFleetIsRelieved`, `TestOnlyALastingCatchUpIsAnOverload`, `TestPlannedMoveLosesItsPurpose`, and `TestRepeatedReliefEndsAndLeavesEachTargetBelowItsSource` with 20,000 cases.

**Cost.** A target can now pass 75% itself. It then sheds only to a cell that is 10 points lower, and a cluster still moves at most once in ten minutes.
