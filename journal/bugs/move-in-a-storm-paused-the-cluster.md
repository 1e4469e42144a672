# A move in an alert storm paused the cluster for seconds

**Found** by a test of limits, in 2 of 2 runs: 10 to 16 s with 300,000 earlier alerts and 3,000 new ones a second.

**Cause.** The history was copied once before the pause, so the pause copied all alerts that were raised during that copy.

**Fix.** The copy is repeated until a round takes at most 500 ms or no less than the one before, for at most ten rounds.

**Test.** `TestHistoryIsCopiedUntilLittleIsLeftForThePause` in `internal/fleet`.

**Cost.** Such a move takes longer before its pause.
