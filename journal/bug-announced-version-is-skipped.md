# A version that a heartbeat announced was skipped without a fault

**Found by** an independent tester (a model).

**How it showed.** The chain ended at 1, and a heartbeat named 5. Action 9 then arrived with `prev_version` 1, as from a source that lost action 5 in a crash.
The status was `current`, and the window from 1 to 9 read `clear`.

**Cause.** The chain kept only the highest heartbeat, and never compared it with the actions that it passed.

**Fix.** The chain keeps the announced versions that it has not passed. Passing one without an action, outside a lost window, is the source fault `skipped-version`.

**Test.** `TestAnnouncedVersionThatTheChainSkipsIsAFault` in `internal/engine/chain`, and `test/model`, which had the same mistake.

**Cost.** The chain's state has the field `announced`, with up to 4,096 versions. A wrong heartbeat that the chain passes before the first timeout now asks for a snapshot.
A cell that replays a log of an earlier commit with such a heartbeat computes a fault that the stored result lacks.

**Remaining.** A heartbeat that arrives after the chain has passed its version is not checked. Nor are those between the lowest 4,095 and the highest.

What remained is taken up in [requests-and-their-history.md](requests-and-their-history.md).
