# Incidents and delivery

**Problem.** A faulty scheduler raises 5,000 alerts a minute. An operator must get one page for it, through leader changes and
loss of quorum, and never a "resolved" that is untrue.

## Decisions

Only the chosen options were built. The others were rejected on paper.

| Question | Options | Choice and reason |
|---|---|---|
| Where do incidents live? | In the leader's memory; in Alertmanager's grouping; in replicated state | Replicated, as a function of the control log. A new leader would otherwise name them differently. Alertmanager sends a group again whenever it gains a member. |
| How is a cleared condition noticed? | The ledger emits an event for each subject; the leader asks the ledger | The leader asks. Events would put work on the path of every action, for something that is needed once in minutes. The resolution is a compare-and-set on the alert count, so an alert between the question and the commit cancels it. |
| `endsAt` | A few refresh intervals, as Prometheus sends; ten years | Ten years. With the first, an outage longer than that resolves every incident. `Alert.Merge` in Alertmanager 0.35 lets a later explicit end win, so resolving still works. The cost: incidents of a deleted cell must be silenced. |
| Who posts to Alertmanager? | Every node; the leader | The leader. A stale follower would reopen a resolved incident for ten years. Resolutions are repeated for 15 minutes to override a former leader's delayed request. |
| Where do secrets live? | In the configuration; at a path that it names; under a name in `--secrets-dir` | The last. The first puts them in logs and backups. The second lets an admin token send any file on a node to any URL. |
| Webhook order | Serial; concurrent | 16 at once, ordered within an incident. Serially, 60 incidents at 100 ms a request would take 6 s. |
| Console rendering | In the browser; on the server | On the server. It reuses the sentences of the command line, `html/template` escapes names, and versions above 2^53 stay exact. |

## Measured

`make test-delivery TEST_FLAGS=-v`: 5,000 violations in 60 s open 500 incidents, with Alertmanager 0.25, a dead and a hung receiver beside the working ones.
The leader is killed at 15 s, its successor at 30 s, and both return at 45 s. Shared 32-vCPU AMD EPYC machine under other load.
The 129 incidents that were committed without quorum waited for it and are left out.

| From commit to | p50 | p99 | Maximum |
|---|---|---|---|
| alert | 6.6 ms | 337 ms | 852 ms |
| first page, webhook | 10.4 ms | 466 ms | 863 ms |
| first page, through Alertmanager | 12.5 ms | 454 ms | 871 ms |

The tail is the election after the first kill. No push was repeated, lost or falsely resolved.

## What went wrong

- The configuration was first read as YAML 1.1, where `mode: off` is `false`. A special case hid that until a test named a node `n`. It is now YAML 1.2, and the special case is gone.
- The first alert text listed cause and holders for every counter. A partitioned GPU breaks its memory and compute counters together, so alerts had 13 lines that said the same twice.
- A cursor was one position, so a message that a webhook always refused blocked everything more than 256 positions later. Skipping it after some attempts was rejected:
  that cannot be told from skipping everything for a misconfigured receiver. A cursor is now a set of accepted spans, and retries have their own goroutine. A dead receiver still commits nothing.
- An incident with more than 64 subjects resolves by findings, and `cross-tenant-write` had none, so it resolved falsely once its first 64 subjects had cleared.
  Listing every subject would make replicated state unbounded. The ledger now marks the written objects and reports them as findings.

## Incidents of a moved cluster

The first version reopened each incident in the target under a new ID, which paged again. A second reading found four more faults:

- The target adopted after it took ownership, so a new alert could open the group first, and the moved incident was lost in it.
- Subjects did not move. Any finding of the rule kept the incident open, and a `cross-tenant-write` incident resolved falsely.
- After a move back, the cluster is listed as retired until the import's result commits, which could resolve the adopted incident.
- The source's `retired` told the receiver that a standing violation had ended.

| Option | Verdict |
|---|---|
| Keep the ID and let receivers deduplicate | Not enough. Alertmanager identifies an alert by all its labels, and each cell has its own. |
| Leave the incident in the source, which asks the target's ledger | The source could never be shut down, and the next alert would page from the target. |
| Move the record, with what each shared URL has accepted and under which labels | Chosen. The source stops sending to those URLs before it replies, so the two cells overlap only by a request in flight. |

## Checkpoints

After 157,000 alerts, encoding the incidents took 80 to 110 ms on the worker that publishes alerts. That worker now copies only the open records and the cursors, and the checkpoint's worker encodes them.
