# Only pools convert their charges to a new unit (open)

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** 6 of 4 is `safe` after a change to a finer unit, and 2 of 4 alerts after one to a coarser unit.

**Cause.** Shares of a `uuid`, named counters and nodes have no conversion.

**Fix.** None was tried.

**Test.** `uuid-finer-unit`, `uuid-coarser-unit`, `named-unit` and `node-unit` in `test/knownbugs/testdata/ledger/ledger_cases.py`, an expected failure.
