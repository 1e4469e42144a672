# A write across tenants was lost in an outage of the cell

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The cell was down for 102 s. A write across tenants at the start never paged, and the coverage showed no outage.

**Cause.** The agent kept nothing of a batch that it refused. The API server gives up after about 80 s, and the cell notes an outage only after 120 s.

**Fix.** The agent keeps such writes, and sends them before it next says that the stream delivers. It still refuses their batch, so that the API server's retries outlast an agent's death.

**Test.** `TestWriteThatTheAPIServerStopsRetryingIsSentAfterAnOutage` in `internal/source/kube/audit` fails without the fix.

**Cost.** Memory for up to 10,000 writes.

**A remainder,** found by a developer (a model): in an outage of 80 to 120 s, a write was still lost without a note if the agent died too.
The cell now notes every interval of over 80 s between two reports. The API server's default backoff gives up after 81.25 s at the earliest.
`TestInterruptionBeyondTheAPIServersRetriesIsAnAuditOutage` in `internal/alerting/incident` fails without that. It costs the optional field `retry_period` in the command,
and [the exit code 4](bug-cell-outage-is-audit-outage.md) after such an interval.
