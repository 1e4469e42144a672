# Open incidents can fill the heap (open)

**How it shows.** The state of the incidents grows linearly with the standing breaches (`TestOpenBugIncidentStateGrowsWithoutBound`).
That test shows the growth, not an exhausted heap on real processes.

**Cause.** Storms bound the number of incidents, but an incident keeps a member for each of its standing conditions.

**No fix has been tried.** Two were considered:

| Option | Obstacle |
|---|---|
| Bound the active members | An incident that forgets a condition cannot tell when it is repaired, and absorbs later breaches. That trades a stall for a wrong answer. |
| Reserve a member's memory with each condition [at admission](memory-admission.md) | It is the likely fix. It lowers the largest admitted snapshot, and needs measurements on real processes. |
