# After a clock was ahead, a restore omitted all later actions

**Found by** a design review, and shown with a clock offset of ten days: the restore exited 0 with 2 of 4 alerts.

**Cause.** The latest date selected the checkpoint, and only the days near it were listed. Nothing recorded where the logs end, so deleted last segments went unnoticed too.

**Fix.** Sequences order checkpoints and segments across days. An end marker follows each segment, and a restore must reach it. See [the design](../archive-time.md).

**Tests.** `simulation`: `TestRestoreReachesTheEndAfterClockJumps`; `archive`: `TestScanReachesTheEndWhateverTheClockDid`, `TestScanFailsIfTheLastSegmentsAreDeleted`. **Cost.** One more PUT every 2 s.
