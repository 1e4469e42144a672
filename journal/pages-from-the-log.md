# Pages as a function of the control log

**Problem.** Release 0.1.0 grouped alerts by cluster, rule and actor, and the leader asked the ledger whether their conditions still stood
([incidents-and-delivery.md](incidents-and-delivery.md)). Tried as an operator would use it, that failed in three ways.

- The key was too wide. A scheduler put one tenant on a second's node and then the second on a third's, and only the first breach paged.
- Polling was not evidence. A new epoch's empty ledger answered "not standing", so incidents resolved as `cleared`. With a million standing conditions, the scan delayed other clusters by 13 s.
- Conditions without an alert never paged: those of a first snapshot, and those that outlasted an exception.

Incidents and delivery also ran on goroutines and the real clock, so the simulation saw none of it, and most of these faults were there.

## Decisions

Only the chosen options were built, except where a figure says otherwise.

| Question | Options | Choice and reason |
|---|---|---|
| What does a result say about conditions? | Every beginning and end; ends capped per step, with counts as a fallback; only the ends of conditions that were named | The last, which the ledger offers. A snapshot can begin or end a million conditions in one step. Past 1,024 active keys of a rule, evidence shares one group key, so results and the tracker are both bounded. |
| What identifies an incident? | The actor; the subject; the subject and its victims | Subject and victims. One action still pages once for a rule, which keeps the IDs of 0.1.0 and keeps the dozen counters of a partitioned GPU in one page. The actor only counts towards the storm. |
| What is the timer? | A command for each incident, guarded by its alert count; one statement "these clusters were checked up to T" | The statement. It stays true however late it commits, and the tracker decides when it applies it, from state that already has every earlier result. It is numbered only because its other half, "these are unchecked", can become false. |
| Which clock measures a delay? | The entry's; the source's | The source's for an ended period, if both actions state a time. Otherwise a policy that followed its pod by 1 s but waited 30 s behind a gap would page. A running period uses the cell's, and only while the cluster is current. |
| Does a condition that a safe action leaves page? | Yes; after some minutes; no | No. A Node that returns with its stale pods is routine. It is a finding, so the console is not green. |
| How does a change of leader avoid repeats? | Commit each reply sooner; a lease on each endpoint; a committed claim on each notification | Claims. Sooner commits shrink the window but cannot close it. With a lease, a crash would hold back every page until the holder is seen to be down, about 1 s, and a slow receiver would hold up a handover. With claims only the claimed ones wait. They cost one commit before a page. |
| How does a cell know that it was restored? | A mark that `restore` writes; the cell's ID in each review | The ID. It needs no rewriting of a checkpoint, and all nodes notice at the same entry. A restored backup of 0.1.0 has no ID in its incidents, and is not noticed. |
| What ends the alerts on a removed Alertmanager? | A short `endsAt`; resolving them all; resolving them only if the whole receiver went | The last. A short `endsAt` resolves everything in a long outage. A removed instance can be a peer of a listed one, or the same under a new name, and would then announce a false resolution. |
| What does 410 do? | Disable the endpoint, as Standard Webhooks suggests; pause it | A pause of an hour. One wrong reply from a proxy must not switch paging off for good. |
| What does a read do without quorum? | Add a header; fail | 503, with `allow_stale` as the way out. Existing clients ignore a header, and already try the next node after a 503. |

## Alertmanager and a clock that is ahead

`Alert.Merge` treats an `endsAt` that is still in its own future as firing, and then keeps the later of the two ends. So a resolution that is 20 ms early is
ignored, and an alert that was posted with a long life keeps it. Posting a resolution with `endsAt` equal to `startsAt` avoids the merge but loses the time of the resolution, and still waits for Alertmanager's clock.
The notifier compares the reply's `Date` with each resolution, and posts those that were ahead again with that date. With this removed,
`TestAlertsEndAlthoughTheCellsClockIsAhead` fails against Alertmanager 0.25: the incident and `PlimsollNoQuorum` both keep firing.

## Measured

`make test-delivery TEST_FLAGS=-v`, as for release 0.1.0: 5,000 violations open 500 incidents while the leader is killed and quorum is lost. One run, on a shared
32-core machine with a load average above 40, so the figures are rough. No push was repeated, lost or falsely resolved.

| From commit to | p50 | p99 | Maximum |
|---|---|---|---|
| alert | 3.0 ms | 283 ms | 489 ms |
| first page, webhook | 7.6 ms | 373 ms | 423 ms |
| first page, through Alertmanager | 8.5 ms | 372 ms | 424 ms |

With 1,000,000 findings in one cluster, on a single node of that machine, a page of 50 took 2 ms and the console's overview 2 ms. The whole list took 6.8 s for 344 MB,
and raised the process's peak memory by 16 MB. Loading that snapshot had taken the peak to 2.9 GiB, with no memory limit set.

## What went wrong

- A restored incident first took every recurrence on its subject, and was announced again. But the lost cell may have resolved it and opened another for that recurrence, which then
  never resolved at a webhook. A restored incident now lets go of a condition when it ends, so the resent alert opens the same incident as before.
- An operator's command was refused if the previous entry was more than 10 s newer. But applying the refused entry set the state's time back to its own, so a second copy of it passed.
  Commands no longer move the time back, and a refused operation uses up its number.
- A storm of warnings took 101 µs an alert, on the publisher that all clusters share. About 3,000 delayed records followed one group key, and each alert marked them all active again.
  Remembering that a key is active took that to 7.9 µs. A storm of critical alerts takes 11 to 13 µs an alert
  (`go test ./internal/alerting/incident -bench Storm -benchtime 300000x`, one run each on a loaded shared machine).
- The conversion from 0.1.0 was first going to take the cell's ID from the node's checkpoint. Nodes can start from different checkpoints, or none, and would have disagreed on whether the cell was restored.
