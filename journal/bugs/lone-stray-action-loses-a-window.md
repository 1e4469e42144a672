# One misaddressed action made the versions below it a lost window

**Found by** [a tester](ingest.md#a-near-stray-version-loses-the-versions-below-it-open) (a model).

**Cause.** A stray action and the first one after a real loss are the same input, and the second gap timeout decided for the loss. A lost window is final.

| Option | Outcome |
|---|---|
| Let an action that links to the chain take the window back | The verdict store, the archive and the digests of passed versions all rely on it being final. Not built. |
| Retract whatever waits, if the source has no heartbeats | A source that continues after a real loss would never get a lost window. |
| **Retract a single action** | Chosen. The source's next action decides between the two histories. |

**Fix.** The action is `unchecked` as before, with the fault `retracted-version`, and the status asks for a snapshot. No version above the chain's end reads as checked meanwhile.

**Still open** for two or more stray actions.

**Test.** `TestNextActionDecidesWhetherALoneActionWasStray`, and the model's `TimeOutGap`.

**Cost.** A source without heartbeats that stops for good one action after a real loss shows a source fault instead of a lost window.
