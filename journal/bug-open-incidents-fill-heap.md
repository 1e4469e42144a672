# Open incidents can fill the heap (open)

**How it shows.** The state of the incidents grows linearly with the standing breaches (`TestOpenBugIncidentStateGrowsWithoutBound`).
That test shows the growth, not an exhausted heap on real processes.

**Cause.** Storms bound the number of incidents, but an incident keeps a member for each of its standing conditions.

**With a real ledger the growth ends.** That test gives every breach a key of its own, and a ledger names at most 1,024 conditions of a rule. One cluster with
16,000 over-committed nodes, in one process and one run each, reached these sizes and then stayed there:

| Breaches | Open incidents | Heap of the test process |
|---|---|---|
| Critical, of one actor | 11 | 4 MiB |
| Critical, each of another actor | 5,001 | 10 MiB |
| Warnings, each of another actor | 5,001 | 17 MiB |

The bound on members applies to each rule of each cluster, an incident can list 10,000 tenants, and admission reserves none of this. So a large fleet can still fill the heap.

**No fix has been tried.** Two were considered:

| Option | Obstacle |
|---|---|
| Bound the active members | An incident that forgets a condition cannot tell when it is repaired, and absorbs later breaches. That trades a stall for a wrong answer. |
| Reserve a member's memory with each condition [at admission](memory-admission.md) | It is the likely fix. It lowers the largest admitted snapshot, and needs measurements on real processes. |
