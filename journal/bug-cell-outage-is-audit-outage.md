# An outage of the cell reads as an outage of the audit stream (open)

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The cell was down for 130 s. The agent kept and delivered every write, but `status --exit-code` exited with 4 for a day.

**Cause.** The cell notes an outage whenever two reports of the stream are over 80 s apart. Reports come every 20 to 50 s, so about half a minute without the cell or the agent can suffice.

**Why there is no safe fix.** Two designs were considered, and neither was built. If the agent states that it has received throughout, that hides the writes of a second replica that died.
If the cell waits for that statement from every replica that it knows, it still hides those of one that started and died during the outage. Such a replica leaves no trace:
the cell was down, and agents write nothing to Kubernetes. So the cell gets the same reports with and without a loss, and it keeps the note that writers *may* be unknown.

**Test.** The expected failure `TestOpenBugOutageOfTheCellIsAnAuditOutage` in `internal/alerting/incident`.

What remained is taken up in [outages-outside-the-log.md](outages-outside-the-log.md).
