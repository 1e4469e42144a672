# A share that raced the rename of its capacity was not charged

**Found by** a model, in an earlier review. It was a known issue without a test.

**How it showed.** After `memory` was republished as `vram`, a share that still stated `memory` left `vram` free, so 9 of 8 was `safe`. Resizing an older share under `memory` freed its `vram` too.

**Cause.** Only the shares that were present at the rename were charged under the new name.

**Fix.** A new or resized share that states a withdrawn name is also charged under the name that the device's other shares have inherited. The pairs are derived from those shares, so no format changes.

**Test.** `TestShareThatStatesFormerNameChargesRenamedCapacity` in `internal/engine/ledger`, and `test/model`.

**Cost.** Such a share visits the other shares of its device.

**Remaining.** If the device had no share at the rename, the former name has a limit of 0, so the racing share is a `counter-overcommit` at any size.

**Regression,** found by an independent tester (a model). A share of a withdrawn capacity was charged to an unrelated renamed one with an equal limit, a false alert. Names are now paired only if equally many are withdrawn and inherited. Otherwise a racing share is again not charged under the new name (`TestOpenBugs`). `TestShareThatStatesWithdrawnNameFollowsNoOtherRename` shows the fix.
