# A delayed heartbeat without `time` counts (open)

**Found by** an independent tester (a model).

**How it showed.** A heartbeat that the network holds back makes a stopped source's cluster `current` for 5 s.

**Cause.** Without `time`, it has the same bytes as a heartbeat that the source has just sent.

**Fix.** None. No rule can tell the two apart, and requiring `time` would leave every source of release 0.1.0 that omits it `unchecked`. Counting only the second heartbeat after a silence would narrow it, and was not tried.

**Test.** `TestOpenBugs` in `internal/engine/cluster`, an expected failure.

What remained is taken up in [requests-and-their-history.md](requests-and-their-history.md).
