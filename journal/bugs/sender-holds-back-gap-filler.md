# A `Sender` held back the action that would end its cluster's refusal

**Found by** a tester of the [fix for long refusals](long-refusal-stops-heartbeats.md), on a real cell near its disk reserve.

**Effect.** The cell refused the actions behind a gap. The missing action was added later, and waited for those, so the gap timed out into a lost window.

**Cause.** The queue of a refused cluster took all its further actions, and sent none.

**Fix.** An action below the cluster's highest version passes that queue, and the queue keeps its oldest batch in flight.

**Test.** `TestRefusedClusterSendsTheActionThatFillsItsGap`.
