# The simulator and its ground truth

## Problem

Every test and benchmark of a cell needs realistic traffic with a known verdict for each action, from thousands of tiny seeds to 120M actions in one run.
Violations have to come from the mechanisms that cause real ones, or the checker is tested only on the shapes that the generator's author foresaw.

## Decisions

The rejected options were weighed on paper, unless a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| Who knows the verdict? | A separate model that sees only the actions | Labelling an action when a bug is injected. One trigger causes no, one or many violations: a wrong owner on a namespace gives `namespace-takeover`, then `cross-tenant-write` for each pod that starts or ends there, then `namespace-takeover` at the repair. |
| The model's keys | Names, in Go maps. It can run the conformance cases and the recorded Kubernetes trace, and matches both (except the case whose sums exceed 2^63). | Pointers into the simulator's objects. That would save the map lookups, about a fifth of the time, but nothing independent could test it. |
| How are correct controllers safe despite lag? | Each counter has one writer, which counts its own additions at once and sees removals late. Withdrawal cordons first. | Asking the model before each commit. "No alerts with bugs off" would then be true by construction. |
| How do counters stay nearly full? | Placement fills the node or pool that most recently gained free capacity | Random probing: it is slow when most nodes are full, and a stale view rarely picks the same node twice. |
| Where does loss happen? | In the source: the model skips the lost window and then applies the snapshot | In the delivery stage. Frozen charges and baselines after a snapshot depend on what the checker did not see. |
| Expected verdicts | A varint for each version, and a list of the actions that aren't safe: about 1 byte an action | A record for each action: gigabytes in a throughput run |
| Requests | One stream for each cluster, as separate agents would send | One batch for the whole fleet. It would hide the cost of a request, and at the reference rate such fixed costs are most of a node's CPU. |

## Speed

The guess was 2 µs an action. A tiny cluster takes 1.8 µs, but the largest reference cluster (320,000 live objects) took 5.5 µs.
Its profile is flat and looks like cache misses: half in the model, half in the controllers.
Figures are from `BenchmarkNext` on 8 vCPUs of a shared AMD EPYC machine.

| Change | Wall time of an action | Kept |
|---|---|---|
| One goroutine for each cluster | 5.2, 5.9, 5.5 µs | For clusters under 500 nodes |
| The model judges one batch while the controllers produce the next (alternated with the row above) | 3.4, 4.1, 3.6 µs | Yes |
| `madvise(MADV_HUGEPAGE)` on the heap, one goroutine (thread CPU time, one run on busy cores) | 6.1 µs against 6.4 µs | No |

With the pipeline, `hot-cluster` takes 4.5 µs and `policy-churn` 5.3 µs. The largest reference cluster has 21% of the traffic, so live generation
cannot exceed about 1.3M actions/s on any number of cores, and one hot cluster 220,000. Throughput runs therefore encode their requests before the clock
starts (`--pregenerate`, `--backlog`). That took 20 s for 6M actions on 4 vCPUs. The benchmark prints how late the generator was, so a run that it limited is visible.

## Bugs that tests found

- The model forgot an omitted device as soon as its last hold was gone. A snapshot can remove that hold and list the device again in one action, and
  a baseline changes only at the end of an action. The model then expected a `capacity-inflated` that the ledger rightly didn't raise.
  Seed 155 of the whole-cell simulation found it. After the fix, 4,000 seeds with loss, snapshots, reordering and duplicates agree with `plimsoll check`
  (`go test ./test/conformance -run SimulatedFleets -seeds 4000`).

## A cheaper generator

At the reference load a generator took 2.6 cores, in a profile beside an alert storm. Allocation was 30% of that, nearly all of it page faults: it collects only after 8 GiB, so every page was fresh, and these virtual
machines take seconds for a GiB. `bench` now touches that memory before the clock starts. Each cluster's generator woke for every request and found its state cold; it now works in bursts of 50 requests.
Generation went from 2.4 to 1.0 s of CPU time in 5 s. What remains, 1.6 cores, is mostly the client: a TLS write and three goroutine switches for each request. The two changes were not measured apart.

Pregeneration gave all 60 clusters equal shares of the cores, so the largest ended alone. The largest now start first, and keep a core each. 15M actions took 46 s, where 10M had taken 33, but the machine also had transparent huge pages by then.
The controllers and the ground truth take 2.1 and 3.5 µs an action, nearly all in cache misses of Go maps and pointers. They were left as they are, since the ground truth should stay simple.
