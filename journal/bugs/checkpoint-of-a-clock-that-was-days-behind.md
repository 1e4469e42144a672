# A checkpoint of a clock that was days behind started replays of that day

**Found by** a review of the archive's clock (a model).

**How it showed.** Such a checkpoint lies in an earlier day, so a replay of that day started from the later state.

**Cause.** A replay refuses a checkpoint whose segment has a later monotonic time. That time needs the preceding segments, and the scan listed no day after its window, where those are.

**Fix.** The scan also lists the sequences within which the time steps back before the checkpoint. Ordering the checkpoints alone was rejected: three of them look the same whether the second was ahead or the third behind.

**Test.** `TestScanRevealsACheckpointOfAClockThatWasDaysBehind` in `internal/archive`.

**Cost.** A replay that meets such a checkpoint lists further days, at worst all.
