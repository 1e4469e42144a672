# `report` missed the edge of a silence, and `usage` every silence

**Found by** a tester, who compared the history commands with the status of real cells.

**Effect.** 4 s within a silence of 20 s read as checked, and `usage` counted a pod through hours of silence as certain.

**Cause.** The silence was cut to the query before the threshold of 5 s applied. Only the report derived silences.

**Fix.** Both commands use one function, which measures a silence from the last contact before the query, or the last input in the checkpoint, until the first after it. A node replays 5 s further for that.

**Tests.** `TestEdgeOfASilenceIsNotChecked`, `TestSilenceMakesUsageUncertain`.
