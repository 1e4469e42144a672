# After `recover`, new violations got no verdict

**Found by:** an independent tester (a model).

**How it showed:** the survivor of a forced recovery had control entries whose action log entries it lacked. New violations were
acknowledged, got no alert and read `clear`.

**Cause:** each log ends at a point of its own. New entries took the lost indexes, and their steps were dropped as published already.

**Fix:** the ID of a data loss travels with the incarnations, so each node knows it before any later entry. Until the control log records
that ID, leaders hold back input, and nodes dispute every published position that the remaining input does not reach. Detection by log index
alone was rejected: a new leader's empty entry reuses the first lost index. A lowered vote floor, which was only a log line, now counts as
such a loss and is in the status of every node.

**Test:** `TestForcedRecoveryWithResultsBeyondTheActionLogs`, `TestEveryNodeLearnsOfALoweredFloor`.

**Cost:** a new control entry and a new key in the message header. After a loss or a restore the cell is ready some ticks later; not
measured. A floor of uncommitted entries gives the warning too, because the two cases look the same.
