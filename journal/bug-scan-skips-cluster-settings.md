# `scan --config` skipped the settings that name a cluster

**Found by** an independent tester (a model), by reading the code.

**Symptom.** Own counters, pinned limits, ratios, exceptions and rule modes with a `cluster` had no effect on a scan, and nothing said so. It could miss a finding or report a false one.

**Cause.** A scan always named its cluster `kubernetes`.

**Fix.** `scan --cluster` gives the name. Without it, a scan refuses a configuration with a setting that the default name would skip.

**Test.** `TestScanAppliesSettingsThatNameItsCluster` in `test/kubernetes`. It was not run without the fix.

**Cost.** A script that scans with such a configuration exits with 2 until it sets `--cluster`.
