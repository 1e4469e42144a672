# An audit event that the API server drops is not noticed

**Found by** the developers (models), who listed it as a limit. Open.

**Symptom.** The API server drops an event, because its buffer is full or its retries have ended. A write across tenants in that event opens no incident, and the coverage says that the stream delivers.

**Why there is no fix.** An event has a random ID and no sequence number, so the stream with a dropped write equals the stream of a cluster in which that write never happened.
The commits cannot fill the hole: they name no user, and the agent follows few kinds and never Secrets. Only the API server knows, in its metric `apiserver_audit_error_total`,
which names no event and which the agent cannot read from each server behind one address. No verdict depends on this stream.

**Test.** The expected failure `TestOpenBugDroppedEventIsNotNoticed` in `internal/source/kube/audit`.

What remained is taken up in [outages-outside-the-log.md](outages-outside-the-log.md).
