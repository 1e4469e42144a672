# Holders that draw from each other were not charged

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** At least 7 of 4 reads `clear`.

**Cause.** Each counts only beyond what the other has left, and nothing detects the cycle.

**Fix.** A cycle also counts the smallest amount of its holders, on each counter and resource. That does not depend on the order in which they were stated or restored.

**Test.** `TestCycleOfDrawersStaysCharged` in `internal/engine/ledger`, and `test/model`, which had the same mistake.

**Cost.** A change of a holder that both draws and is drawn from follows its chain of sources. Not measured.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.
