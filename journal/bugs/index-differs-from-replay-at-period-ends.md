# The archive's index hid a delay at the end of a period, and backdated a skipped version

**Found** by a comparison of the index with a replay, in 3 of 3 random histories.

**Cause.** A delay counts from 5 s on, and only a replay looked that far past the question's end. A skipped version was dated by the ends of earlier periods of its epoch, and without one it covered the whole question.

**Fix.** The reader continues a delay that is open at the index's end with the next 5 s. The start of the period in which an epoch began bounds its skips.

**Test.** `TestDelayAtTheEndOfAnIndexReadsAsInAReplay` and `TestSkippedVersionOfAnIndexIsNotDatedBeforeItsEpoch` in `internal/engine/offline/intervals`.

**Cost.** One further index, or a replay of its first seconds, if a delay is open at that end. An index still dates a skip only by its period, so up to one period too early.
