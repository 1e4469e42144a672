# A near stray version loses the versions below it (open)

**Found by** an independent tester (a model).

**How it showed.** A source without heartbeats sends one action up to 2^20 versions above its chain, and nothing for two gap timeouts. Its later actions below that version are `unchecked`.

**Cause.** The cell receives the same input as from a source that has lost those versions, so it declares them a lost window.

**Fix.** Retraction by a heartbeat or by distance covers the other cases. Retracting every such action was not tried: a real loss would then have no lost window.

**Test.** `TestOpenBugs` in `internal/engine/cluster`, an expected failure.

What remained is taken up in [requests-and-their-history.md](requests-and-their-history.md).
