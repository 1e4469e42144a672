# An error named another cluster to a limited token

**Found** by a test with tenants' tokens, of the [fix for gaps after a move](move-hides-gap-from-history.md).

**Cause.** The 503 for an owner that does not answer had the moved cluster's name and a node's address, whatever the token's scope.

**Fix.** It names no cluster, cell or node. The report still fails, as the commands do while any cell is down.

**Test.** `TestFormerCellReportsAGapThatIsFoundAfterAMove` in `test/cells`.

**Cost.** The operator reads the cause from `status --fleet`.
