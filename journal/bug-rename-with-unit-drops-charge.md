# A rename with a new unit, or after an empty pool, drops a charge (open)

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A republish renames a counter and omits a held device. 120 of 80 then reads `clear`.

**Cause.** `haveEqualScales` rejects the rename, and `findRenames` sees only devices that are still available.

**Fix.** None was tried.

**Test.** `rename-with-unit` and `rename-after-empty` in `test/knownbugs/testdata/ledger/ledger_cases.py`, an expected failure.
