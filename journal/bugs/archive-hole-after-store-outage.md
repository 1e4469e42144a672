# An outage of the store left a hole although nodes had the logs

**Found by** an operator's test that replaced the leader's disk during an outage of 20 s. The manual admitted the same for any outage of over 10 minutes.

**Cause.** A leader whose own log was compacted started again with a checkpoint at once. And the nodes held their logs for only 10 minutes.

**Fix.** That leader asks the followers to upload, through the cursor, and gives them 20 s in which the store answers. Letting followers upload whenever the archive lags would triple the load on a slow store. Nodes hold their logs for 24 hours, while they have four disk reserves free and at most 4 million such entries.

**Tests.** `simulation`: `TestFollowerUploadsTheLogsThatTheLeaderLacks`, `TestArchiveCatchesUpAfterLongOutage`. **Cost.** Up to 128 MiB of memory during an outage. If no node has the logs, the archive resumes 20 s later.
