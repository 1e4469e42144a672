# Entries out of time order expired digests early

**Found by** an independent tester (a model).

**How it showed.** With heartbeats through nodes at different distances, a conflicting duplicate could go unnoticed long before 70 minutes.

**Cause.** The age clock moved back with each older entry, and counted the same interval again.

**Fix.** An entry up to 10 s older than the last leaves that clock alone. Retention had the same mistake.

**Test.** `TestEntryTimesOutOfOrderDoNotExpireDigests`, `TestEntryTimesOutOfOrderDoNotExpireVerdicts`.

**Cost.** Not measured.
