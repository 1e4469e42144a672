# `export --to` beyond the last known version succeeded

**Found by** an independent tester (a model).

**How it showed.** The file ended earlier without a notice, and `check` exited with 0 for a window that the cell calls `unchecked`.

**Cause.** The window was cut to the known versions.

**Fix.** Such a request gets 404 with the last known version.

**Test.** `TestExportBeyondTheLastKnownVersionIsRefused`.

**Cost.** A script that passes a large `--to` must omit it.
