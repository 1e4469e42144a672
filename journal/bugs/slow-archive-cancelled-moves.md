# A slow archive cancelled moves and drains

**Found** by six tests that failed on a busy disk with "cannot archive", and that had been given retries.

**Cause.** All three waits for the archive had the limit of a cluster's pause, 8 to 10 s, although two of them pause nothing. Nothing repeated a move that the third had cancelled.

**Fix.** The wait before the fence, and that of a drain's removal, last up to two minutes unless an upload fails. The wait during the pause keeps its limit, and the commands start a move that it has cancelled again, for five attempts. The tests' retries are gone. Uploading the ledger before the fence was not built: it changes until the fence, so that needs a transfer of differences.

**Test.** `TestSlowArchiveIsAwaitedUnlessAClusterIsPaused` and `TestOnlyAMoveThatTheArchiveHasCancelledStartsAgain` in `internal/fleet`.

**Cost.** A store that hangs without an error refuses a move after two minutes instead of 10 s. A slow one can pause a cluster five times for 10 s. A store that is down still refuses every move, since the target would have the only copy.
