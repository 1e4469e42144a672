# `remediate` evicted a victim that was resized

**Found by** a tester, with `--apply` on a real API server.

**Effect.** A legal pod lowered its CPU in place during a GPU over-commit, and was evicted as the offender.

**Cause.** A pod has one version for all its charges, which any resize renews. The plan took the newest charges for the offenders.

**Fix.** A charge is an offender's only if the action at its version raised an alert for that counter. If the offenders do not cover the excess, the newest other holders get the role `unknown`, and `--apply` then needs `--plan`.

Two designs were rejected on paper. A version for each charge needs a new ledger format, and helps no pod that was resized before the upgrade. A replay needs a history that may have expired.
What remains is that a resized offender reads `unknown`.

**Test.** The cases "resizes another resource", and `TestPlansOfRandomHistoriesSpareThePodsThatFitted`.

**Cost.** One request for the alert of each charge that is examined, of which at most 256 for each counter find none.
