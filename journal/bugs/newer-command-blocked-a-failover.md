# A newer command blocked a failover

**Found** by a test of the operator's tools, in 3 of 3 runs. The failover of a cell of release 0.3.0 with a later binary failed, and afterwards the binary of 0.3.0 could not read the archive.

**Cause.** The temporary instance is a cell of one, so it activated the command's feature version at once, and no surviving cell could take its clusters.

**Fix.** It keeps the feature version of the restored data.

**Test.** `TestTemporaryInstanceKeepsTheFeatureVersionOfItsData` in `internal/cell/node`.

**Cost.** Such an instance lacks the fixes that need the later version.
