# `check` reads a violation in an export of 0.1.0 as `safe`

- **Found by** an independent tester (a model): 8 of 1,200 random exports differed.
- **Symptom.** A republish drops a capacity of a shared device, and a claim in use is allocated again without that amount. The cell's verdict was `release-in-use`. `check` says `safe`, and exits with 0.
- **Cause.** `evaluateClaimChange` requires a loss against `change.charged` under `IsLegacy` too.
- **Attempt.** With the condition `isLive && (isLegacy || change.after.findLostDevice(change.charged) != "")`, the script passed twice and its control once.
  It did not land for lack of time: it had no regression test, neither the existing tests nor the random exports were run with it, and it also affects the replay of 0.1.0's logs.
- **Test.** `export_of_release_loses_violation.py` is the expected failure.

**Fixed later** with that condition, under the gate `ResizedShares`. `TestFirstFeatureVersionReportsTheLossOfAWithdrawnAmount` replaces the script. The random exports were not run again.
