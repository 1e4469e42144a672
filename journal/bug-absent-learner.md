# A learner that had not started kept a restarted majority unready

**Found by:** an independent tester (a model).

**How it showed:** with one of three nodes dead and its replacement added but not running, the restarted survivors had a leader but answered
503 without limit.

**Cause:** the cell's time needed the clocks of a majority of all members, learners included. The vote on a result and the cell's disk level
counted them too.

**Fix:** all three leave out a learner that does not report.

**Test:** `TestAbsentLearnerDoesNotKeepAMajorityUnready`.

**Cost:** none known.
