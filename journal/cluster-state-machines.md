# One state machine for each cluster

This replaces the design of [cut-pipeline.md](cut-pipeline.md). [cluster-steps.md](cluster-steps.md) has the engine's half, and [checkpoints.md](checkpoints.md) the files.

## Problem

Release 0.1.0 spread each cluster over two logs, and a cut in the control log ordered them. All clusters advanced in lock step, from cut to cut.
Independent checks found what that costs:

| Input | Effect on 0.1.0 |
|---|---|
| A snapshot of 1.5M pods, or an alert storm, in one cluster | Every other cluster's alerts came 4 to 6 s late, because a cut's result waited for all |
| 4,000 clusters, and a follower paused for 10 s | Not ready after 60 s: each queued cut had a task for every cluster |
| Any one node paused for 100 ms in every 2 s | A p99 of 100 ms, because each node led a log |
| Nothing | Three commits and three timers for an alert; the timers were 13 ms of a p50 of 21 |
| Budgets that counted actions | Acknowledged input ran all nodes out of memory, again at each restart |

## Options

Prototypes on 0.1.0, p50 / p99 from commit to alert in ms, two short runs each. They verified every verdict but ran no fault
([cluster-state-machines-commits.patch](studies/cluster-state-machines-commits.patch), against release 0.1.0).

| Variant | Loopback | Peers 3 ms apart | |
|---|---|---|---|
| 0.1.0 | 21 / 32 | 33 / 48 | |
| Shorter timers alone | 15 / 43 | 30 / 59 | The tail grew |
| One log and leader, streams, 2 ms timers, three commits | 8 / 17 | 19 / 27 | Clusters still wait for each other |
| The same without the cut's commit | 7 / 14 | 14 / 21 | **Chosen.** It needs each cluster in one log. |
| The same without the result's commit | 5 / 11 | 10 / 16 | A wrong node's alert could be read, and `seq` would have no order |

Keeping a cluster spread over logs with only two commits was rejected on paper: the leader would evaluate an order that is not committed, and the ledger has no rollback.
Several logs also isolate no hardware, since they share one file, loop and connection. They remain so that one stalled group delays a quarter of the clusters.

A model of the protocol on the real chain and ledger, with Raft assumed, passed 10,000 schedules, and five mutants of it failed. In one process on two cores, the other clusters' p99
beside a snapshot of 1.5M pods fell from 2.4-3.1 s to 42-174 ms ([cluster-state-machines.patch](studies/cluster-state-machines.patch), against release 0.1.0).

## Where the built core differs from the plan

- **A block for each epoch, not for each entry.** The plan had the dispatcher decode shared blocks. That is a further hop through a worker for every alert, its queues would hold decoded
  actions, and a cluster that reads its log again would decode all its neighbours. Now the handler encodes, the loop only concatenates and splits bytes, and the cluster's own task decodes.
  The price is the log: blocks of about 8 actions compress worse than blocks of 50. See the table below.
- **No timer gathers requests.** A log has two small entries in flight, and what arrives meanwhile shares the next. The first bound on uncommitted input counted stored bytes. A test with
  repetitive actions then had 15 requests of 18,000 actions in flight before another cluster got its turn, so every bound now counts the decoded weight.
- **A slow cluster keeps one index, not a list.** It is detached and scans the log by itself. The same path serves a cluster that is loaded again. The dispatcher detaches the largest queue
  only when all together are full. Detaching every slow one would make each of 1,000 clusters scan the whole log during a replay.
- **The leader pipelines results.** With one open result for each cluster, an alert would wait for the commit of that cluster's last safe verdicts, about one time in ten. A rejection restarts from
  the published position. Proposals carry an attempt number, because otherwise each rejected one in flight would restart the chain again, without end.
- **A follower's delay is relative to the leader's.** "After 30 ms" as planned would have fired before the leader's 50 ms for safe verdicts, and tripled the control log.
- **A deleted cluster keeps its position.** Without it, a late copy of its first result would be accepted again.
- **A fence does not stop acknowledgements by itself.** The existing rule, a barrier on the control log after the commit, already does, and costs a deployment of one cell nothing.
- **Reports between peers stay JSON.** They are ten small messages a second, and JSON can grow too.

## Disagreement

0.1.0 let a wrong leader's result stand as checked. Now each node compares one published position at a time, so a lagging node keeps no list of them, and votes travel only while someone differs.
The first version had two faults, both found by its first tests:

- A cluster stayed `disputed` for good on a node that had loaded it again, because its vote was dropped before its flag.
- A checkpoint could take the wrong leader's state, which matched the leader's own published result. A file now needs a step that no peer contests. If it slips in before a peer has noticed,
  the second mismatch makes the node copy a peer's checkpoint.

Votes also carry the number of disputes so far, since a vote from before a dispute is about other steps. My first guess for the second fault was such a stale vote; it was the checkpoint.

With one of three nodes down, the other two cannot outvote each other. After 3 s both load the cluster again, which repairs a fault in memory on either. The window in doubt then starts at the file, not at the mismatch.

## The cell's time

With one node down, 0.1.0 took the lower of two clocks as the median, so a slow follower revived expired exceptions. The later of two is wrong in the same way when a clock is fast. The tie now goes to the
clock that continues the control log. The median is updated only with a majority, so a node that resumes from a pause does not stamp entries with its own wrong clock.

## Memory

Admission reserves the ledger's worst-case growth for all that is unevaluated. The first version counted the actions behind a gap against the snapshot that would end that gap, and refused it. A review found that.
The last tenth of the total is kept for small reservations, or one long gap would have refused every cluster.

## Results

Release 0.1.0's `bench --preset P --duration 20s --binary B`, alternately, seeds 1 to 3: three nodes on loopback, 30,000 actions/s, every verdict verified.
The times include the sources' batching of up to 10 ms. **They are noisy:** the runs had `nice -n 15` on 32 shared vCPUs with a load average of 27 to 64.

| Preset | Build | p50, ms | p99, ms | Cores, three nodes | Peak RSS of a node, MiB | Log bytes an action |
|---|---|---|---|---|---|---|
| `reference` | 0.1.0 | 37.7, 22.3, 20.3 | 230, 43, 61 | 3.6, 4.3, 3.2 | 1,070 to 1,650 | 56 |
| | New core | 11.8, 9.2, 7.9 | 45, 63, 16 | 6.6, 5.8, 6.2 | 1,770 to 2,330 | 82 to 85 |
| `hot-cluster` | 0.1.0 | 13.4, 13.4, 15.3 | 19, 28, 32 | 1.4, 1.5, 1.4 | 900 to 1,020 | 42 |
| | New core | 11.0, 10.9, 11.4 | 21, 51, 57 | 1.1, 1.1, 1.1 | 1,280 to 1,810 | 42 |

- The median fell by more than half with many clusters. The p99 shows no gain that these runs can prove, and for one hot cluster it was worse in all three. The cause is not known.
  An earlier series, at a load average of 15 to 175, also had the worse p99 on the new core in five of six pairs.
- With many clusters it takes 1.4 to 1.9 times the CPU, since no timer gathers work. In a profile of an earlier build a node spent 28% on steps of about 8 actions, 21% in the event loop,
  21% in HTTP, 11% in the Go scheduler and 7% writing the log.
- The live heap was 580 MB in one run, so most of the RSS is the garbage collector's headroom, which `--memory-limit` bounds.
- The first runs of `hot-cluster` had a p50 of 126 ms. I suspected the niceness, but a profile showed a temporary version of the ledger's `CountFindings`, which scanned all of it.

In virtual time, with the default election timeout of 300 ms, the latest alert through one fault of one node was 114 to 491 ms in 90 runs, half of which hit the leader. A leader whose evaluation of a cluster hangs costs under 75 ms and no election.

The simulation passed its first run on the new core, and then 150 seeds each of random faults and of wrong clocks, with configuration writes, epochs, deletions, slow steps and a divergent node.

Of 30 mutants of the protocol, the tests at first caught 24. The survivors hashed the epoch in the routing, let a late revision configure a new cluster, replayed from the log's
state instead of the oldest file, put an unpublished step in a checkpoint, never repeated a failed proposal, and ignored the uncommitted entries after a restart. Redundancy hid several: a follower
proposes what a leader drops, and a detached cluster reads what the dispatcher skips. Each now has a directed test.
