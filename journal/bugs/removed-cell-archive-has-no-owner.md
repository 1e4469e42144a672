# Nobody indexed or expired the archive of a removed cell

**Found by** a fleet test (the last period, a known issue) and an operator's test (the expiry).

**Cause.** A cell maintains only its own timelines.

**Fix.** The directory's cell writes the last periods of a removed cell whose archive has been silent for 10 s, and expires its days with its own. The end marker outlasts them, so later queries need nothing of that cell. Having the drain wait for the index would not cover a failover, and would add a replay of up to an hour of logs to it.

**Tests.** `cells`: `TestDirectoryIndexesTheLastPeriodOfADrainedCell`; `archive`: `TestArchiveOfARemovedCellExpires`. **Cost.** At least nine replays of each such period, because the size of its ledgers in memory is unknown.
