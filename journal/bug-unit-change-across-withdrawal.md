# A change of unit was missed across a withdrawal, and below a parent

**Found by** two independent testers (models), first as leads.

**How it showed.** 6 of 4 is `safe` if a node withdraws or retains a resource, or a counter is deleted, before it returns in a finer unit. The same holds if only a parent counter states the unit.

**Cause.** A definition was compared only with the one directly before it, and converted only its direct holders. A retained limit kept its number under a new unit, which reads as a change of display.

**Fix.** Nodes and named counters remember the unit of a resource in use. A retained limit is converted. A parent converts the descendants that state nothing of the resource.

**Test.** `TestChargesFollowUnitAcrossWithdrawal` and `TestWithdrawnParentConvertsItsChildren` in `internal/engine/ledger`.

**Cost.** Tracker table 13, which earlier commits cannot read. Withdrawing a charged resource of a counter visits its holders.

**Remaining.** A node that stated no unit before the withdrawal has none to convert from.
