# After a long downtime, the archive could not be restored

**Found by** an operator's test: a cell was down for five days with a retention of one.

**Cause.** A node archives its newest checkpoint under the present time, although that can be from before the downtime. A scan listed only the last six hours before that time, and expiry deleted the rest.

**Fix.** A scan goes back through the days until it has 5,400 segments before the checkpoint. Expiry [counts only days with objects](clock-jump-expires-archive.md), so it keeps the last days before a downtime.

**Test.** `archive`: `TestCheckpointFromBeforeADowntimeKeepsItsSegments`. **Cost.** None in a cell that has run for three hours.
