# Agents stopped on the older API server of a half-upgraded cluster

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a failover from 1.37 to 1.34, both agents retried `list devicetaintrules` with status 404 for ever. 74 of 74 violations became a lost window.

**Cause.** The agent adopted the minor version of the stored chain, and took that mapping for reproducible although its server lacks one of the kinds.

**Fix.** Such a kind counts as unreadable, which changes the fingerprint, so the agent continues as after a revoked permission. The same run then missed 0 of 62.

**Test.** `TestChainOfNewerAPIServerContinuesOnOlderOne` in `internal/source/agent`.

**Cost.** Each such failover can use one epoch.
