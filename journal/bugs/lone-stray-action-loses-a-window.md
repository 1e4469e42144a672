# One misaddressed action made the versions below it a lost window

**Found by** [a tester](ingest.md#a-near-stray-version-loses-the-versions-below-it-open) (a model).

**Cause.** A stray action and the first one after a real loss are the same input, and the second gap timeout decided for the loss. A lost window is final.

| Option | Outcome |
|---|---|
| Let an action that links to the chain take the window back | The verdict store, the archive and the digests of passed versions all rely on it being final. Not built. |
| Retract whatever waits, if the source has no heartbeats | A source that continues after a real loss would never get a lost window. |
| **Retract a single action** | Chosen. The source's next action decides between the two histories. |

**Fix.** The action is `unchecked` as before, with the fault `retracted-version`, and the status asks for a snapshot. No version above the chain's end reads as checked meanwhile.

**Several actions.** The first fix covered only a single one. What separates the histories is not the number, but whether the source goes on behind the gap. So the rule now takes all waiting actions if no higher one has arrived for a whole timeout.
A misaddressed source that keeps sending is the same input as one that continues after a real loss, which must get its lost window.

**Test.** `TestNextActionDecidesWhetherALoneActionWasStray`, `TestNextActionDecidesWhetherSeveralActionsWereStray`, `TestSourceThatContinuesBehindAGapGetsALostWindow`, and the model's `TimeOutGap`.

**Cost.** A source without heartbeats that stops for good after a real loss shows source faults instead of a lost window.
