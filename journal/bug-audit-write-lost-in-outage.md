# A write across tenants was lost in an outage of the cell

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The cell was down for 102 s. A write across tenants at the start never paged, and the coverage showed no outage.

**Cause.** The agent kept nothing of a batch that it refused. The API server gives up after about 80 s, and the cell notes an outage only after 120 s.

**Fix.** The agent keeps such writes, and sends them before it next says that the stream delivers. It still refuses their batch, so that the API server's retries outlast an agent's death.

**Remaining.** In an outage of 80 to 120 s, a write is still lost without a note if the agent also dies, or if 10,000 others precede it.

**Test.** `TestWriteThatTheAPIServerStopsRetryingIsSentAfterAnOutage` in `internal/source/kube/audit` fails without the fix.

**Cost.** Memory for up to 10,000 writes.
