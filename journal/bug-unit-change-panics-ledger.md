# A change of unit within a transaction panics the ledger (open)

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** One transaction allocates a device, changes the unit of a counter that stays over its limit, and drops that entry. Later actions are `unchecked` until a snapshot.

**Cause.** `ConvertCounter` leaves the charge that raised the counter in the old unit, so its removal does not clear it, and the evidence reads a freed entry.

**Fix.** None was tried.

**Test.** `unit-panic` in `test/knownbugs/testdata/ledger/ledger_cases.py`, an expected failure.
