# Large versions in several epochs made checkpoints unloadable

**Found by** an independent tester (a model).

**Symptom.** With nanosecond times as versions, the sixth epoch panicked the ledger or stored a holder that no node could load again.

**Cause.** A stamp is a version plus the last versions of all earlier epochs. It wrapped to a negative number, which the trackers refused to read.

**Fix.** Stamps count modulo 2^64. The trackers read any value, and whatever decides a verdict compares stamps by their distance from the newest action.
Equal charges in evidence are still ordered by the plain number, which keeps the cached rankings valid.

**Test.** `TestVersionsOfAllEpochsMayExceedInt64`.

**Cost.** Not measured.
