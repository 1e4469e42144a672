# A baseline that a finer unit clamped hid a raise

**Found by** a review of the manual's caveats (a model).

**How it showed.** A limit of 100P in use was restated in thousandths, and so clamped. It returned to whole units at 300P, and use above 100P was `safe`.

**Cause.** The clamped baseline had lost its value, so the next limit replaced it.

**Fix.** Such a baseline keeps its value in whole units, as a negative number. A second field would have enlarged every counter.

**A baseline that was published clamped** has no known value: a limit that was always 300P, and one of 100P that was raised, give the same actions. A pool believed the new limit, and a named counter reported a certain raise.
Both now keep the clamp as a lower bound, and use above it is `unchecked` with the reason `clamped-limit`. The converted clamp is recognized by its value, so no format changes.

**Tests.** `TestBaselineOutlastsAUnitThatClampsIt` and `TestUseAboveALimitThatWasPublishedClampedIsUnchecked`.

**Cost.** One comparison for each charge of a pool's counter.
