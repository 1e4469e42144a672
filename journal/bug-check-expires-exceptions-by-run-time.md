# check expired exceptions by the time of the run

**Found by** a review of the documented limits (a model).

**How it showed.** A recording that was checked after an exception had expired showed violations that the cell had excepted. Checked before the expiry, it
hid later ones.

**Cause.** All input had one time, that of the run.

**Fix.** Each action is evaluated at its own `time`, or at that of the preceding action in version order. The clock between the steps precedes every
expiry, so the bounds of the batches decide nothing.

**Test.** `TestExceptionsExpireByTheTimeOfEachAction`.

**Cost.** A recording has the commit time, and the cell uses the time of arrival, so the two can differ for an action that was in transit at an expiry. Only an
export has the cell's times. Actions before the first `time` of their cluster still have the time of the run, because they have no other.
