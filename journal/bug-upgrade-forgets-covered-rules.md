# The upgrade from 0.1.0 forgot which rules were covered

**Found by** an independent tester (a model).

**How it showed.** A cluster's first action after the upgrade was a snapshot with a coverage gap. Its windows read `clear`, and nothing paged.

**Cause.** The imported epoch had no history of its coverage, so the rules of that gap counted as never covered.

**Fix.** The history starts with the coverage of the imported ledger. A gap that began under 0.1.0 still counts as never covered, since that release stored no earlier coverage.

**Test.** `TestImportedClusterNoticesALossOfCoverageInItsFirstAction`.

**Cost.** None.

**A bug of that fix,** found by an independent tester (a model): a gap for a rule that 0.1.0 lacked counted as a loss. Those rules now start as never
covered, until the first coverage that a source states after the upgrade.
