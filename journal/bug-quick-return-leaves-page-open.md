# A cluster that moved away and straight back left a page open

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A webhook that only the first cell notified was paged again, and its first key never resolved. In the rewritten core it took a
receiver that was slow or down during the moves.

**Cause.** The returning incident replaced its earlier record, and withdrew that record's undelivered resolution.

**Fix.** The earlier record stays until its events are delivered, and the new opening waits for its resolution. An Alertmanager that lacks the
resolution keeps its alert firing under the same labels.

**Tests.** `TestIncidentThatMovesBackAtOnceResolvesItsFirstKey`.

**Cost.** One optional field in a record.
