# A counter that was charged while unlisted got a wrong baseline

**Found by** a tester (a model), with three conformance cases.

**How it showed.** The first listing of such a counter was recorded as a raise, so a later limit or a snapshot raised a false `capacity-inflated`. A raise of a limit of 0 was believed if the counter had been withdrawn in between.

**Cause.** "Never listed" and "withdrawn at 0" were the same state: unlisted, with a baseline of 0.

**Fix.** A counter records its withdrawal, and one that was never listed has no baseline at its first listing. The mark is on the withdrawn one, so that a counter from an earlier feature version raises no false warning.

**Tests.** `TestBaselineOfACounterThatIsChargedWhileUnlisted`, and the model's property tests.

**Cost.** A third value in one field of the ledger's file. The counter's size is unchanged.
