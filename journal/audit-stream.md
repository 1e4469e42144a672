# The writer's identity

`cross-tenant-write` could not fire on Kubernetes, because a commit has no requester, and a deletion had no actor at all.
The audit webhook has both. From the API server's source: it batches for up to 30 s, drops events when its buffer of 10,000 is full, sends batches concurrently,
retries any error in five attempts, and lets a client choose the audit ID. An event has no resourceVersion unless the response is logged.

## Where the identity enters

| Option | Why not |
|---|---|
| Hold each commit until its event arrives, and set the action's `tenant` | Every verdict would wait for a stream that can lose events, and two agents would send different actions for one version. |
| Attach events to a later action | It blames the wrong version, and the actions of the three sources would stop being identical. |
| Send every write to the cell, which has the owners | The ledger knows only the present owner, and the control log would take every write of the fleet. |
| **The agent decides, and the cell opens an incident** | Chosen. Only violations and one liveness report in 20 s reach the control log. |

## Decisions

- **The receiver has its own watches.** A Service sends events to any replica, and a standby has no mapped state. Our first plan was for the standby to answer 503,
  but with a retry after 10 s and a random replica, one batch in 32 would have been lost. The price is five metadata watches in each replica.
- **Owners have a history of an hour.** The most harmful write, deleting the other tenant's namespace, removes the owner before its event arrives.
  A write is reported only if it is foreign to every owner since then, and a suspected one is confirmed by a list, because the watch can lag.
  After a restart the history is empty; the times in `managedFields` say from when the present labels certainly held.
- **Deletions are joined by UID.** Names recur, and the times are on two clocks. A `Status` response has the UID at any level, but claims and slices return the object, so the policy logs those responses.
- **A deletion's query is ignored if it has a body.** Otherwise `?dryRun=All` with a body would hide a real deletion.
- **The key of a write includes its time,** so a reused audit ID cannot suppress a second write.
- **No probe.** The API server renews its own lease every 10 s, and that is audited. Numbered probes could count lost events, but only if all replicas compared notes.
