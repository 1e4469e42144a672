# A change of unit within a transaction panicked the ledger

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** One transaction allocates a device, changes the unit of a counter that stays over its limit, and drops that entry. Later actions are `unchecked` until a snapshot.

**Cause.** `ConvertCounter` leaves the charge that raised the counter in the old unit, so its removal does not clear it, and the evidence reads a freed entry.

**Fix.** The charge that raised the counter is converted too. The use from before the action is derived from the converted charges, because their rounding otherwise counted as a raise, which was a false alert.

**Test.** `TestTransactionChangesUnitOfOvercommittedCounter` in `internal/engine/ledger`.

**Cost.** A change of unit visits the holders of its pool once more.
