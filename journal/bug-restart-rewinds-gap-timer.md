# A restart set the gap timers back

**Found by** an independent tester (a model).

**How it showed.** When the preferred leader was down for 11 s, an action behind a gap got its verdict 12 s late.

**Cause.** The node continued from the ages in its checkpoint, and only the leader's timer counts.

**Fix.** Nodes report their gaps' ages once a second, and each takes over a higher age for the same gap. A restart of all nodes at once still continues from their checkpoints.

**Test.** `TestRollingRestartDoesNotRewindGapTimer`.

**Cost.** A further field in the peers' reports.
