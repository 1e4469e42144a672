# A share that raced the rename of its capacity was not charged

**Found by** a model, in an earlier review. It was a known issue without a test.

**How it showed.** After `memory` was republished as `vram`, a share that still stated `memory` left `vram` free, so 9 of 8 was `safe`. Resizing an older share under `memory` freed its `vram` too.

**Cause.** Only the shares that were present at the rename were charged under the new name.

**Fix.** A held device records the renames that its shares have followed. A new or resized share that states a former name is also charged under the new one.

**Failed attempts.** The pairs were first derived from the other shares. An independent tester (a model) showed that this charged a withdrawn capacity to an unrelated renamed one with an equal limit.
Pairing only equally many withdrawn and inherited names then missed the rename beside a withdrawn capacity, and after two renames.

**Test.** `TestShareThatStatesFormerNameChargesRenamedCapacity`, `TestShareThatStatesWithdrawnNameFollowsNoOtherRename` and `TestShareFollowsRecordedRename` in `internal/engine/ledger`, and `test/model`.

**Cost.** Checkpoint record 28, which earlier commits cannot read. Their checkpoints lack it, so a new share does not follow a rename from before that upgrade.

**Remaining.** If no share states the former name, it has a limit of 0, so the racing share is a `counter-overcommit` at any size (`TestOpenBugs`). An idle device that is reconfigured with other capacities sends the same actions, and accepting that share would hide a violation.

**Regression,** found by an independent tester (a model). A recorded rename kept its ratio across a later change of unit. It is now converted: `TestRecordedRenameFollowsChangedUnit`.
