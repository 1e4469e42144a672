# A raised limit gave no warning, or a second raise cleared it

**Found by** an independent tester (a model).

**Symptom.** An idle pool shrank from 160 to 80 and filled. After a stale republish of 160, further claims were `safe`.
Raising an inflated limit again resolved the incident, and raising an over-committed one ended the over-commit without a warning.

**Cause.** A baseline only ever rose, each raise overwrote the former limit, and only a rise of `used` was compared with the baseline.

**Fix.** An idle counter takes its limit as the baseline, and a raise that is taken back restores the earlier one. A further raise keeps the first one's
former limit. A republish that makes use above the baseline fit is `capacity-inflated`.

**Test.** `TestBaselineOfIdleCounterFalls`, `TestInflationOutlastsSecondRaise`.

**Cost.** Repairing an over-commit by a higher limit now warns once. Speed: not measured.
