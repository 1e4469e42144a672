# Only pools converted their charges to a new unit

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** 6 of 4 is `safe` after a change to a finer unit, and 2 of 4 alerts after one to a coarser unit.

**Cause.** Shares of a `uuid`, named counters and nodes have no conversion.

**Fix.** A `put_node` converts the records of its pods, so quotas, fleet limits and `ungranted` see the same amounts. A `put_counter` converts its direct holders. The shares of a `uuid` are converted when they are summed.

**Test.** `TestChargesOutsidePoolsFollowChangedUnit`, `TestConvertedPodCountsForQuotaAndFleetLimit`, `TestSharesOfUUIDFollowChangedUnit` and `TestFirstStatedUnitConvertsNoCharge` in `internal/engine/ledger`.

**Cost.** A `put_node` that changes a fractional unit waits for the shards, and a `put_counter` decodes the former definition. Not measured. No format changes.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.

**Remaining.** A quota or a parent counter sums amounts in two units until all its nodes or children have changed, so a source should change them in one transaction or snapshot.
`TestOpenBugs` has the expected failure. No fix was tried for quotas: it needs a unit on each charge, and a `put_quota` need not state one.

**Regressions,** found by an independent tester (a model). A pod or holder that a transaction restated in the new unit before the definition was converted again. What the same action has changed is no longer converted, so it must be in the new unit. `TestChargesOutsidePoolsFollowChangedUnit` shows it; its earlier case in the former unit was changed. A quota also compared its use across the two units, and now leaves the conversion out: `TestQuotaComparesUseInOneUnit`.

**Failed attempt** for parent counters. Each child's use was converted to its parent's unit if both stated one. That found 6 of 4 across separate changes.
But a unit that changes while its limit keeps its number changes only the display, and the stored definitions do not show that: a child that was relabelled before its parent made 6 of 80 a false `queue-exceeded`.
Rounding each child up also made twice 300m exceed a limit of 1. A fix needs a stored scale for each account, and for a quota one for each pod. The attempt was not landed.
