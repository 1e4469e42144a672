# An existing pod beside a lowered request alerted

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A snapshot or transaction with both raises a false `node-overcommit`.

**Cause.** The lowered pod marks the counter as charged, and its rise includes the existing charge.

**Fix.** A restated pod marks a node's or quota's counter as charged only if its own request there rises, as a holder of a named counter does.

**Test.** `TestLoweredRequestBesideExistingPodIsSafe` in `internal/engine/ledger`, and `test/model`, which had the same mistake.

**Cost.** None measured.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.
