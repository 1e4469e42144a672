# From tenant logs to published verdicts

## The problem

Actions are acknowledged by several Raft logs, and every node has to reach the same verdicts from them. At 30,000
actions/s the budget is a p99 of 50 ms, 1 core, 1.5 GiB and 60 log bytes an action.

## Decisions made on paper

| Question | Chosen | Rejected, and why |
|---|---|---|
| Key of the result's compare-and-set | (cut number, byte offset) | (cluster, cut number): a checkpoint would sit at a different cut for each cluster. The price of one key is that clusters are evaluated in lock step, so a cut takes as long as its largest cluster. |
| Splitting a large result | By bytes, applied when the last part commits | Self-contained parts: a second splitting logic inside the evaluator, and half-visible cuts |
| What a follower publishes | The committed result | Its own, after comparing digests: a pause of its evaluator would then delay its feed |
| Where a checkpoint sits | Verdict store at the applied control index, evaluator at the last cut committed by then, plus the local results in between | Waiting for both to be at one cut: under load that never happens without stopping the cuts |
| Delivery of committed entries | Each stage pulls | Callbacks with payloads: a node that replays needs an unbounded queue or a pause protocol |
| Proofs for `current` | The control log and the cluster's own logs | Every log: one stalled log would make all clusters unchecked |
| Heartbeat age | The node's monotonic clock, bounded below by its proofs | The cut's wall time: wrong after a clock jump |
| A gap younger than a second | Still `current` | `unchecked` at once: with several logs, ordinary reordering opens a gap in most cuts |
| Time in control entries | The median of the members' clocks, if the leader's is 5 s off | The leader's clock alone: one jump would expire exceptions and misdate alerts |

## Cost at the reference load

The first version gathered requests for 8 ms on each node and cut every 8 ms. A profile showed that fixed costs
dominate: 3 nodes × 8 logs × 125 batches a second are 3,000 entries of 10 actions, which compress badly (35 bytes an
action in full blocks), and each costs messages, wake-ups and a share of an fdatasync.

Each row is `go run ./bench --duration 25s`, three times, old and new binaries alternately. Three nodes and the
generator shared 8 vCPUs, and four such cells ran side by side on one 32-vCPU AMD EPYC machine. Every verdict was
checked. The machine was most contended in the first run of the first four rows.

| Batches, cuts, logs | p50 ms | p99 ms | Cores | Log B/action |
|---|---|---|---|---|
| 1 ms, 1 ms, 8 | 46.5, 29.6, 25.8 | 110, 155, 69 | 1.42 to 1.66 | 82 to 86 |
| 8 ms, 8 ms, 8 (first version) | 39.2, 31.5, 27.7 | 76, 50, 51 | 1.22 to 1.26 | 73 to 74 |
| 16 ms, 16 ms, 8 | 50.4, 40.7, 41.3 | 91, 59, 68 | 1.07 to 1.13 | 66 |
| 20 ms, 2 ms, 8 | 42.2, 33.6, 31.1 | 70, 60, 52 | 1.10 to 1.15 | 66 |
| 20 ms in phase, 2 ms after a commit, 8 | 32.5, 33.2, 32.1 | 49, 52, 46 | 0.99 to 1.04 | 64.7 |
| the same, 4 ms after a commit | 36.3, 34.8, 32.3 | 52, 53, 47 | 0.99 to 1.05 | 64.1 |
| the same, 2 ms, one ledger shard | 32.0, 31.3, 33.2 | 70, 58, 56 | 1.04 to 1.06 | 64.8 |
| **20 ms in phase, 2 ms after a commit, 4** | 31.6, 30.1, 29.3 | 47, 49, 45 | 0.99 to 1.00 | 60.1 |

- **Longer intervals alone** buy CPU and bytes with latency, because an action waits for two unrelated timers.
- **Batching in phase** removes the second wait. Every node flushes at the same multiples of the wall clock, so the
  blocks share fdatasyncs, and one cut 2 ms later covers nearly all of them. Safe results ride with the next cut.
  Against the same interval out of phase it saves 0.1 core and about 10 ms of p99. With unsynchronized clocks the cell
  behaved like that row, until the nodes [took the phase from their median clock](throughput.md#latency-at-the-reference-load).
- **Four logs instead of eight** save 4.5 bytes and 2 ms. The cost: a stalled log delays half of the clusters instead of
  a quarter. The usual stall is a failed node, which leads a third of the logs at any count. `--shards` selects either.
- **`GOGC=50`**, in the last four rows, lowers peak memory from 1.30–1.46 GiB to 1.01–1.13 GiB. Marking took 0.02 to
  0.06 core, because the ledgers hold no pointers.

Sending each cluster to one node was tried offline, on 120,000 actions in 20 ms batches and 8 logs. A fixed node for
each cluster shrank the blocks from 57.4 to 55.8 bytes an action, and a node chosen by the cluster's logs to 51.9. It was
not built: clients would need the routing, and a hot cluster would load one node.

What remains of the core: the ledger 0.24, HTTP 0.20 (about 1,300 requests a second on each node), the Go scheduler 0.10,
the event loop 0.10, block codecs 0.07, peer sockets 0.06 and log writes 0.03.

## Bugs found

- A control leader whose evaluator hung, with a healthy disk and network, stalled every verdict for good: only lag
  behind *committed* results made a node give up leadership, and none were being committed. Found by reading the code
  against the rule that slow is failed. A node now also hands over when a committed cut has waited 750 ms.
- When a log resumed after a stall of 2 s, the fault suite measured a p99 of 100.3 ms, against a limit of 100, in clusters
  that did not use it. Its backlog went into one long cut, and the sources' backlog into a second log that those clusters
  shared. Clusters now use disjoint pairs of logs, and a log's part of a cut starts at 1,024 actions and grows by a quarter.
- When a gap of 30 minutes filled, all other clusters got 429. Each cut took 131,072 of the 11.5 million waiting actions,
  and three cuts are in flight. It now takes 8,192. Both faults are the price of evaluating in lock step.
- The first test of the snapshot barrier failed, wrongly. It stalled a log on the control leader, but that hook acts only
  on the log's own leader, so the action was never hidden. The test now cuts the link between the two leaders, and
  checks that the control leader has seen the snapshot but not the action.

## Other clusters when a stalled log resumes

The first runs after the change above were on a contended machine, with a median
of 50 to 64 ms instead of 30. `cut-pipeline.patch` also keeps cuts small for the first 16 full ones. In alternate runs of
two stalls each, p99 in the other clusters was 130, 203, 206 and 209 ms without it, and 137, 148, 177 and 155 ms with it.
Of the eight slowest alerts, five were due as the stall ended and three at unrelated times, so part of the delay is the
cell's and part is the machine's. The gain is within that noise, and the patch was not applied.

We concluded that isolation needed a result for each cluster. A trace showed otherwise. The backlog is 35,000 actions, whose largest
cluster takes about 30 ms. The rest of the delay was CPU: five nodes and the recorder all work off that backlog at once, and the
recorder collected garbage meanwhile. p99 of the other clusters, two stalls each, with five nodes and TLS on 16 vCPUs of a busy machine:

| Build | p99, ms |
|---|---|
| [No barrier between cuts](throughput.md#no-barrier-between-cuts) | 97, 121 |
| And the recorder's collection moved, while the machine was busier (p50 52 to 56 ms instead of 33) | 145, 155 |
| And the cheaper block codec (p50 45 to 47) | 106, 133 |
| And cheaper parsing and ledgers, and batches of 12 ms (p50 25) | 62, 96 |
| c20810f and f716e8f, alone on all 32 vCPUs; their hot paths are the same | 93, 80 and 40, 39 |

A result for each cluster was not built. A cut's result still waits for its slowest cluster.
