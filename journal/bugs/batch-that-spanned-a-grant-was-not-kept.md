# A batch that spanned a grant was not kept

**Found** by a review, and listed as a known issue of release 0.3.0. A batch that was in flight when a restored cell got its grant was acknowledged without it, so its source kept no copy until it was archived.

**Cause.** The server chose the header before it read the body, and a stream checked its term before it read a frame.

**Fix.** A reply without a grant gets it after the commit. An earlier grant stays, because the source then resends, whereas a later one could hide a forced recovery between the commit and the reply. A stream answers 503 in place of such an acknowledgement.

**Test.** `TestBatchThatSpansTheGrantIsNotAcknowledgedWithoutIt` in `internal/cell/server`.

**Cost.** One retry for each streamed batch that is in flight at a change of term.
