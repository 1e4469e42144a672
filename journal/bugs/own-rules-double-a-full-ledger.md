# One label doubled a full ledger under own rules

**Found by** the author of [the listing budget](one-step-breaks-own-rules.md) (a model), as its remainder.

**How it showed.** One node in 768 MiB had 3.97 million pods in 326 MB of ledger, and eight rules. One `put_namespace` made every pod break them. The node was killed 6 s later, and again after its restart.

**Cause.** Three structures took a copy of each pod's identifier: its result (100 bytes), the set of touched subjects with its sorted keys, and the index of each namespace's members. The last two are in the Go heap, where nothing counted them.

| Option | Outcome |
|---|---|
| Reserve a result for every subject at admission | It halves what a cell with own rules can hold, and leaves the Go heap as it was. Not built. |
| A byte for each pod, beside the router's records | Records are replaced by binds, adoptions and snapshots, each of which would have to move the byte. Not built. |
| Evaluate all subjects once many are touched | Whether that happens would depend on caches, and with it any verdict that a missed dependency hides. Not built. |
| **Hashes and handles instead of identifiers** | Chosen |

**Fix.** A subject without a listed condition is stored under an 88-bit hash of its key, with its bits as varints: 28 bytes with the index. A snapshot finds the vanished ones by a sweep, since their keys are gone.
Touched pods and claims are 4-byte handles, which are sorted by identifier, so the order of evaluation is that of release 0.3.0. The index of a namespace has the 4-byte hashes under which the router finds its members.
No new gate is needed: only feature version 4 has unlisted conditions.

**Tests.** `TestResultsOfOwnRulesDoNotDoubleAFullLedger`. `TestUnlistedFindingsChangeNoVerdict` compares random histories with an unlimited ledger.

**Cost.** The same run now peaks at 606 MiB, against 558 before the step, and survives its restart. The ledger grows by 42%, and stops with `ledger-limit`. The step reports 32 million violations in 79 s, on a busy machine.
`BenchmarkOwnRules` took 2.6 to 4.2 µs of CPU time for an action, against 2.8 to 5.0 before, in two alternating runs on that machine.
