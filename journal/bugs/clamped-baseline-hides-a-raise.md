# A baseline that a finer unit clamped hid a raise

**Found by** a review of the manual's caveats (a model).

**How it showed.** A limit of 100P in use was restated in thousandths, and so clamped. It returned to whole units at 300P, and use above 100P was `safe`.

**Cause.** The clamped baseline had lost its value, so the next limit replaced it.

**Fix.** Such a baseline keeps its value in whole units, as a negative number. A second field would have enlarged every counter.

**Still open** if the baseline was published clamped. The ledger has then never seen its value, and the same input fits a limit that was always the higher one.

**Test.** `TestBaselineOutlastsAUnitThatClampsIt`.

**Cost.** One comparison for each charge of a pool's counter.
