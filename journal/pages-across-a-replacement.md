# Pages across a replacement

**Problem.** Two fault scripts left a receiver in the wrong state. After a restore, a source resent an over-commit, its repair and a recurrence within `resolve_after`. The recurrence joined the
first incident, whose `webhook-id` the receiver had already seen opened and resolved, and `incidents.reconciled` closed the recurrence's own page (3 of 3 runs). And a cell that started
empty never ended its predecessor's pages (2 of 2). Grouping depends on the cell's time, so a replay cannot be expected to form the same incidents.

| Option | Result |
|---|---|
| Keep the plain key, and treat every later incident as one from the backup, which is sent again after a minute | Not built. Every new incident would page twice, and a brief breach under a reused version never. Nothing bounds the versions that the predecessor has seen. |
| Keep the plain key if the action's time precedes the restore | Not built. An agent stamps the time at which it observes a commit, so its replays look new. |
| A new incident ID after a restore | Not built. A receiver could no longer take over the page that it has. |
| The same ID, and a new `webhook-id` for every event of a cell with a predecessor | Chosen. It needs no guess about what is a replay. |

**Cost.** A resent breach that had been resolved pages a webhook again, as it always did in Alertmanager.

A seeded test restores one backup twice, and resends, skips or rewrites the later steps. Without the gate, 6 of its 12 seeds leave a receiver in the wrong state. Reading the code for the same
kind of fault found four more: a cursor that is created after the restore never reconciled; an incident that is muted or filtered in the new cell kept its old page open; so did an alert
with a known ID and other labels; and the target of a move repeated the keys of the source's predecessor.

**An empty cell outside a fleet** has no evidence of a predecessor. Reconciling in every new cell without new keys would be unsafe: after a resend from version 1, the list would close a page
whose replacement was discarded as a repetition. New keys in every cell would change the documented `webhook-id` for all users. So a cell reconciles a cluster that attaches with a snapshot, which
has no earlier actions to replay. That costs one `incidents.reconciled` for each leader in the week after an attachment.

**What remains.** The page of a cluster that no cell knows stays open until the cluster reports or is retired, because its breach may stand. A cell that is switched off sends nothing.

**What the simulation of a fleet then found.** In 2 of its first 96 seeds, a replacement paged `cluster-unchecked` for a cluster that it never got, and dropped that cluster without a resolution: a drop without a
handover assumed that every open incident came from the backup and lived on at the owner. In 1 of 80 further seeds, a change of leader restarted the 90 s before `incidents.reconciled`, which frequent changes could have
done for good. Followers now keep that timer too.

**Not fixed: `raised_at` of alerts in flight at a backup.** A backup carries input whose results were not published when its publisher froze, and the restored cell raises those alerts at its own time. Cutting that input
would make the feed an exact prefix, but would drop acknowledged actions, and leave lease cursors ahead of their chains. No code was tried.

**Clocks.** In 1 of 120 later seeds, the clocks of the two instances differed by minutes, and a lost page's `opened_at` followed `opened_before`. In Alertmanager the cell now also ends an alert that nobody has refreshed.
For a webhook this stays open. A later `opened_before` would close an incident whose opening overtakes the list. Naming the sender's instance in each message would remove the need for a time, but changes what receivers must do.

**Instances.** Messages now have `instance`, and a list says under which keys a page of another instance is lost. It leaves out the keys that a running cell may share, since each new leader repeats the list for a week.

**The repeated `webhook-id` of an empty single cell.** Naming the instance in every key would end it, but receivers compare the documented `INCIDENT:opened`. Choosing the key by the action's age would change it for every recording that is sent to a new cell.
A page is lost only when a breach joins an incident that the predecessor may have resolved. So the first key stays, and only such an incident is sent once more. In a cell without a predecessor, that repeats the opening of a breach which is old or has no time, and recurs.
That also missed brief recurrences, so feature version 4 [chooses the key by the action's age](bugs/brief-recurrence-in-an-empty-cell-had-no-page.md) after all.
