# A counter that was renamed in two republishes lost its charges

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A driver renames `a/memory` to `b/memory` and drops a held device. If one `put_pool` changes the devices and another the counter, 120 of 80 is `safe`.

**Cause.** A rename was inferred only from one body in which a device changes its counter and the old one is dropped.

**Fix.** The pool remembers that its devices have replaced a charged counter by an unused one, and moves the charges once only the new one is listed. A `partial` body also accepts a counter that an earlier one dropped.
While both counters are listed they can be two cards, so an over-commit during that time alerts at the second `put_pool`.

**Test.** `TestChargeFollowsRenameInTwoSteps` in `internal/engine/ledger`, and `test/model`.

**Cost.** Checkpoint record 27, which earlier commits cannot read. A `put_pool` compares its devices once more. A replacement card that takes over partition names in two steps now inherits the charge, as it does in one.

**Regression,** found by an independent tester (a model). One partition name that moved to another card counted as a rename, a false alert when the first card failed. It now counts only if no listed device keeps the old counter: `TestMovedPartitionNameRenamesNoCounter`. So a rename that changes the devices in several bodies, while both counters are listed, is still missed.

**Failed attempt** for that remainder. The rename was recorded when the last listed device left the old counter, even if the new one was in use. That fixed the expected failure.
But a failed card whose free partition name passed to a card in use then moved its charges there, a false critical `counter-overcommit`. The attempt was not landed.
Remembering that the new counter was unused at the first step would only narrow this: a new card that takes over the names one by one sends the same actions as the rename.
