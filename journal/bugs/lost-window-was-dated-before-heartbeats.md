# A node dated a lost window before the heartbeats that preceded it

**Found by** a tester, who compared the history commands with the status of real cells.

**Effect.** An idle cluster's time read 0% checked from a node, and 100% from the archive.

**Cause.** A lost window began at the last evaluation. Only the archive's reader stopped looking for one at the next heartbeat.

**Fix.** A heartbeat without a gap confirms the ledger in both, as it does in the status.

**Tests.** `TestLostWindowStartsAfterTheLastHeartbeat`.
