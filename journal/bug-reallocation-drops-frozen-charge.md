# Release and allocation in one transaction drop a frozen charge (open)

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A held device is repriced to 0, and its claim is released and allocated again while its pod runs. 120 of 80 then reads `clear`.

**Cause.** `release-in-use` takes the pair as a restatement, but the owner freezes the new cost.

**Fix.** None was tried.

**Test.** `reallocation` in `test/knownbugs/testdata/ledger/ledger_cases.py`, an expected failure.
