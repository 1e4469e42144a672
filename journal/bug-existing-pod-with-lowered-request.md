# An existing pod beside a lowered request alerts (open)

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A snapshot or transaction with both raises a false `node-overcommit`.

**Cause.** The lowered pod marks the counter as charged, and its rise includes the existing charge.

**Fix.** None was tried.

**Test.** `existing-snapshot` and `existing-transaction` in `test/knownbugs/testdata/ledger/ledger_cases.py`, an expected failure.
