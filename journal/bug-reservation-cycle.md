# Holders that draw from each other are not charged (open)

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** At least 7 of 4 reads `clear`.

**Cause.** Inferred from the behaviour: each counts only beyond what the other has left, and nothing detects the cycle.

**Fix.** None was tried.

**Test.** `reservation-cycle` in `test/knownbugs/testdata/ledger/ledger_cases.py`, an expected failure.
