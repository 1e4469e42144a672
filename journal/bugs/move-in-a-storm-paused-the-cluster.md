# A move in an alert storm paused the cluster for seconds

**Found** by a test of limits, in 2 of 2 runs: 10 to 16 s with 300,000 earlier alerts and 3,000 new ones a second.

**Cause.** The history was copied once before the pause, so the pause copied all alerts that were raised during that copy.

**Fix.** The copy is repeated until a round takes at most 500 ms. The first attempt also stopped at the first round that was no shorter than the one before, and still paused for 17.4 s: the copy exceeded a request's minute, so the retry's first round was only the end of it.
The rounds now end after three longer ones, or 20 in all. The copy also no longer parses each alert twice. On a busy machine, the move then took 39 s instead of 116 s, and paused for 0.2 s, in one run each.
A storm that is faster than the copy still lengthens the pause.

**Test.** `TestHistoryIsCopiedUntilLittleIsLeftForThePause` in `internal/fleet`.

**Cost.** Such a move takes longer before its pause.
