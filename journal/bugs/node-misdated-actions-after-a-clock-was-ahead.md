# A node misdated actions after a clock was ahead

**Found by** a review of the archive's clock (a model).

**How it showed.** Once real time had passed the wrong time, `report`, `usage` and `holders` from a node dated all actions in between at the last wrong stamp.

**Cause.** The times of a replay are a running maximum. The archive corrects it by its cuts, and a node has none.

**Fix.** At the first jump of over 10 s, the replay reads the stamps of the rest of its log, and matches each step back with a jump by the archive's rule. A step does not count if the stamps return to the later time for good, as after the entry of a paused proposer or a clock that was behind. Reading ahead in every replay was rejected, since it doubles the reads of a busy log.

**Test.** `TestNodeReplayCorrectsAClockThatWasAhead` in `internal/cell/node`.

**Cost.** A replay across a pause of its log reads the rest of that log once more. A log that is idle around the jump for over a quarter of its size, and over 10 s, has no match, because an idle time followed by a clock that is behind gives the same stamps.
