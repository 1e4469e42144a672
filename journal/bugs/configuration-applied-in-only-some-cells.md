# A configuration applied in only some cells

**Found** by a test of the operator's tools in half-upgraded fleets, in 6 of 6 runs. A cell of release 0.2.0 ignored a file with `archive`, and a file that one cell refused applied in the others.

**Cause.** The directory committed the file first, and each cell checked its feature version afterwards.

**Fix.** The feature version of every cell is checked before the commit. That includes rules which only a filter or a maintenance window names, because a cell validates the whole file again. A cell with a term is known to have version 3. A release that adds a setting must add it to `findFeatureVersion`.

**Test.** `TestConfigurationThatOneCellCannotApplyCommitsNowhere` in `internal/cell/server`.

**Cost.** A file that raises the needed feature version is refused while a cell of unknown version is down.
