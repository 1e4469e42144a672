# A backfill counted every kind at each write of a Lease

**Found by** a test that restarts the API server and the agent together.

**How it showed.** The recovery from a 10 s outage took 44 to 157 s on a busy machine, so a busier cluster would have compacted first.

**Cause.** Each revision that no followed kind explains costs one count for each of about 20 kinds, and most are writes of Leases.

**Fix.** With the optional permission for Leases, the jobs of one backfill share one trace of them. It runs only if Leases are in the same revision sequence as pods.
After 2,000 writes of Leases during the agent's downtime, one run of each build on an overloaded machine gave:

| Build | Counts | Reads | Time until `current` |
|---|---|---|---|
| Before | 41,120 | 8 | 143.5 s |
| After | 1,222 | 2,055 | 27.9 s |

**Remaining.** Writes of Events are still holes. Their messages can quote anything, so the chart does not grant them.

**Test.** `TestWritesOfLeasesSaveCountsAndHideNoEvent` in `internal/source/kube/backfill`.

**Cost.** Two lists of all Leases for each window with many holes, and one more rule in the role.
