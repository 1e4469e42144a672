# The copies that a move makes of a silence outlast it, and exhaust the limit (open)

**Found by** a tester, with moves and drains on real cells.

**Effect.** After `silences expire`, the copy for a moved cluster mutes its critical pages until the original end. A drain of 60 clusters with 20 cell-wide silences reached the limit of 1,000, and 13 clusters lost their own silence.

**Cause.** A move copies each cell-wide silence for its cluster, under another ID.

**Fix.** None was tried. One silence with a list of clusters would remove both effects in a cell, but is a new format, and its expiry must also reach the other cells.

**Tests.** `TestOpenBugCopyOutlastsItsExpiredSilence`, `TestOpenBugCopiesOfSilencesExhaustTheLimit`.
