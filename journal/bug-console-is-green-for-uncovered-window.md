# The console was green for a cluster with an uncovered window

**Found by** an independent tester (a model).

**How it showed.** A source lost the coverage of a rule and regained it. `status --exit-code` gave 4, but the banner was green, and the bar showed every version as checked.

**Cause.** The console did not read `uncovered_windows`. It also ignored `has_audit_outage`, which gives the same exit code.

**Fix.** Both make a cluster violet, and the banner and the tile name them. The bar draws an uncovered window as lost.

**Tests.** `TestClusterWithUncheckedHistoryIsNotGreen` and `TestVersionBarShowsEachRangeOnce`.

**Cost.** None.
