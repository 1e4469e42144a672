# A snapshot hid breaches that an action reports

**Found by** an independent tester (a model), and a review of the documents (by a model).

**Symptom.** A snapshot that put a new tenant on a dedicated node was `safe` if any other tenant, even an excepted one, had been there.
So was a further hold on a conflicting device. A snapshot never violated `unallocated-claim`, `release-in-use` or `capacity-inflated`.

**Cause.** Snapshots had their own evaluation, which compared conditions by a part of their subject and left out three rules.

**Fix.** A snapshot violates a rule whenever an action with the same changes would, and still whenever a compared condition is new.
Feature version 1 keeps the former evaluation, so logs and exports of release 0.1.0 replay to their stored verdicts.
A snapshot cannot violate `cross-tenant-write`, because it does not say who wrote an object.

**Test.** `TestSnapshotReportsWhatItAddsToStandingCondition`, `TestSnapshotReportsInflation`, `TestSnapshotReportsReleaseInUse`, and the model tests.

**Cost.** A first snapshot with a pod whose claim is not live is now a violation instead of an activation. Speed: not measured.
