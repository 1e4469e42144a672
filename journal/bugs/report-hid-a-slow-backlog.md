# `report` hid a slow backlog

**Found by** a tester, who compared the history commands with the status of real cells.

**Effect.** An action waited 30 s while its predecessors arrived once a second. The status read `unchecked`, and the report 100% checked.

**Cause.** Each advance of the chain started a new delay, and those under 5 s were dropped.

**Fix.** A delay lasts until the chain has reached the version that started it, and the next starts at the arrival of the oldest action that still waits. Keeping one gap while any action waits was rejected, because a busy source reorders all the time.

**Tests.** `TestSlowBacklogIsNotChecked`, `TestCheckedTimeMatchesTheWaitsOfRandomDeliveries`.
