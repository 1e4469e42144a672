# Figures of earlier builds

These figures are from development builds between releases 0.1.0 and 0.3.0. The next section and the comparison with NATS JetStream are the newest, from builds after 0.2.0.
"Now" and "this build" mean the build that was measured, and some commands have changed since. [Performance](../../docs/reference/performance.md) has the current figures.

Unless stated otherwise, every run of `bench` compares all verdicts and alerts on all nodes with the ground truth. [Simulator and benchmark](../../docs/internals/simulator.md) describes the load and defines each measure.

## The hardest loads

`bench/phases.sh` ran three nodes with 8 cores each on one VM with 32 vCPUs of a busy AMD EPYC host, over loopback and without TLS. Each load ran three times, alternately with release 0.2.0.
[The journal](../where-the-time-goes.md) splits the time into phases, and has the other loads.

| p99 from commit to alert, at 100,000 actions/s | Result | Release 0.2.0 |
|---|---|---|
| A faulty release in half of 300 clusters, with 19,000 violations a second: the largest cluster | 0.88 s; 4.2 s; 18 s | 37 s; 46 s; 43 s |
| The other affected clusters | 0.40 s; 0.64 s; 12 s | 12 s; 17 s; 14 s |
| The healthy clusters | 0.22 s; 0.44 s; 3.1 s | 0.82 s; 0.78 s; 0.82 s |
| 10,000 clusters, one of them with 130,000 nodes, through a relay | 190 ms; 249 ms; 118 ms | 1.2 s; 9.9 s; 8.9 s |

The faulty release keeps about six of the leader's eight cores busy, so it can break the promise of 3 s when the host withholds cores.

## A cell on three machines

Each node and the generator had a VM with 8 vCPUs of a shared AMD EPYC host, with TLS and tokens. A round trip takes 2.5 to 3.5 ms, through tunnels that use the
nodes' cores, and a synced write about 1 ms. The command is `go run ./bench --server A,B,C` with the flags shown.
[The journal](../latency.md) has every run, the comparison with release 0.1.0, the roofline and the cause of each miss.

### Reference load: 30,000 actions/s

Three runs of `--duration 10m --bugs all=0.0001`, each on its own machines, right after 1.6M actions of initial state and with a checkpoint every minute. The generator had 6 vCPUs.
The times include up to 5 ms of batching in the sources, and cover the feed of every node.

| Measure | Result |
|---|---|
| Commit to alert: p50 | 15 to 19 ms |
| p99 | 24.5 to 32.5 ms |
| p99.9; maximum | 34 to 47 ms; 61 to 71 ms |
| Cores of the three nodes together | 4.1 to 4.3, of which the leader has 2.1 to 2.4 |
| The same with `--rate 3000 --duration 30s --bugs all=0.0003` | 1.8 to 2.3 |
| Peak memory of a node | 1,086 to 1,100 MiB |
| Log bytes an action | 71 |

An alert's seven messages and two syncs alone take 9 to 10 ms on these machines, and 12 to 15 ms at p99. The highest p99 came with 7% of steal time on the leader.
Over loopback, on one idle machine with `--secure --cpu-sets 0-7,8-15,16-23 --duration 25s --bugs all=0.0003`, the p50 is 8 to 9 ms and the p99 14.5 to 16 ms.

### Through a failure

Three runs of 30 to 37 s for each row, with `--bugs all=0.0003 --failover`:

| Fault | Measure | Result |
|---|---|---|
| A follower is paused for 100 ms in every 2 s | p99 | 21 to 27 ms |
| The leader is paused for 3 s | Latest alert | 117 to 133 ms |
| The leader is killed | Latest alert | 132 to 150 ms |
| The leader is cut off for 2 s | Latest alert | 144 to 193 ms |
| The leader loses power | Latest alert | 135 to 151 ms |

While leaders [keep stalling](../../docs/internals/replication.md#leaders), a failover takes up to 360 ms longer. An hour of the reference load on three nodes and a generator with 4 vCPUs each had no election, a p99 of 92 ms, and a latest alert of 272 ms.

### While one cluster is busy

Three runs of `--disturbance KIND --bugs all=0.0003` for each row. The other clusters have the reference load, and were `current` at every reading. Their target is a p99 of 100 ms.

| One more cluster | For | Others' p99 |
|---|---|---|
| Sends a snapshot of 1.5M pods | 7.0 to 8.3 s | 82 to 180 ms: **missed in one** |
| Has about 50,000 alerts at once | 17 to 20 s | 64 to 242 ms: **missed in one** |
| Fills the gap before 4M actions | 4.6 to 8.0 s | 24 to 35 ms |

When a cluster raises alerts faster than the cell publishes them, its own input waits. [The journal](../isolation.md) has the reason.

### Throughput

Three runs of each, with `--compress`. A node peaked at 1.6 GiB, and wrote 36 to 39 log bytes an action.

| Load | Target | Result |
|---|---|---|
| `--backlog 8000000` | 2M/s: **missed** | 0.99M to 1.57M actions/s |
| `--rate 1500000 --duration 10s --pregenerate 10s --batch-interval 50ms` | 2M/s with a p99 of 1 s: **missed** | 1.37M to 1.43M actions/s, with a p99 of 0.3 to 1.8 s |
| `--preset hot-cluster --backlog 3000000` | 1M/s: **missed** | 690,000 to 780,000 actions/s |

**Both backlogs are slower than with release 0.1.0.** One leader sends the whole log to each follower, 55 MB/s at 1.5M actions/s. One link here carried only 35 MiB/s, and
that follower's log fell up to a third behind, so these machines cannot keep the second row's rate on all three replicas.
One cluster is bound by its ledger's serial router, whatever `serve --shards` is. [The journal](../backlog-speed.md#against-010) has every run and the roofline.

## Ten times the fleet

One cell has 600 clusters, 15M live objects and 300,000 actions/s, of which 350 a second are violations. Its three nodes and three generators each had a VM with 8 vCPUs of a shared AMD EPYC host, with TLS and tokens.
Tunnels took about one core of each node. Each generator ran `bench --server A,B,C --scale 3.3333 --rate 100000 --bugs all=0.0001 --cluster-prefix PREFIX --start-at TIME`,
and verified every verdict and alert. The first five rows are one run of 20 minutes, with checkpoints. A range covers the generators or the nodes.

| Measure | Target | Result |
|---|---|---|
| Commit to alert: p50; p99; latest | p99 50 ms: **missed** | 0.33 s; **2.3 to 2.4 s**; 8.6 s |
| p99 by 10 s interval, of one generator: lowest; median; highest | | 0.13 s; 0.83 s; 8.1 s |
| Resident memory of a node; peak | 4 GiB: **missed** | 3.3 to 3.5 GiB at first, 4.3 to 4.4 GiB at the end; 5.0 GiB |
| Of that, the ledgers | | 2.5 to 2.7 GiB |
| Cores of the leader; of a follower | | 5.2 to 5.6; 3.6 to 4.5 |
| All nodes paused for 5 s, twice: latest alert; p99 from 10 s after they resumed | Recovery in 10 s | 8.5 to 9.0 s; 0.29 to 0.59 s |
| Leader killed, in two runs: latest alert | 500 ms: **missed** | 0.6 to 1.4 s |
| A node with an empty disk: ready, in two runs | 45 s: **missed** | 39 and 51 s |
| A node killed before its first checkpoint: ready | | 87 s |
| 400 clusters and one of 100,000 nodes and about 3.2M pods, at 260,000 actions/s for 40 s: p99 of the others; of that one; peak memory | | 0.44 to 0.45 s; 0.48 s; 3.6 GiB |
| Twenty times the fleet for 30 s, which overloads nodes and generators: p50; p99; resident memory | | 1.5 s; 11 s; 7.3 to 7.6 GiB |

The cell is at its limit. In its first minute the p99 is 0.2 to 0.9 s. Incidents then accumulate in the Go heap, and marking it goes from 0.2 to as much as 0.85 s.
When a second node was killed while the first was still catching up, alerts were up to 33 s late. [The journal](../ten-times-the-fleet.md) has the causes and what remains.

## Ten cells

[`bench/growth.sh`](../../docs/internals/simulator.md#a-growing-fleet) grew a fleet from two cells to ten in three minutes, under load. From then on, 6,000 clusters with 150M live objects sent 3M actions/s for 141 s.
The 30 nodes and 30 generators each had a VM with 8 vCPUs of a shared AMD EPYC host, with TLS and tokens, and tunnels that use those cores. Every 15 s a random node was killed for 5 s or paused for 3 s, 17 in all.
There was one run.

| Measure | Result |
|---|---|
| Verdicts of 550M actions and of the initial state; 137,788 alerts; 541,146 recorded statuses of clusters | All right |
| Load at full size | 3M actions/s were due. The last verdict came at most 20 s after the last action was due. |
| Commit to alert at full size: p50; p99; latest | 104 ms; **50 s; 85 s** |
| Alerts at full size that took over 100 ms; 1 s; 3 s | 52%; 11%; 7.8% |
| Commit to alert while the fleet grew, by 10 s interval: p99; latest | 0.09 to 2.2 s; 4.1 s |
| `cells rebalance` from two full cells to four: 505 moves | 81 s |
| `cells add`; `status --fleet` of 6,000 clusters | 0.1 to 0.7 s; 0.3 s |
| Memory of a node, without mapped files | 3.4 to 5.2 GiB |

**The run broke the promise of a p99 under 3 s.** The host took up to 35% of the CPU time of one cell's leader, which failed to hand over its action logs. That cell was up to 85 s behind for the rest of the run.
A leader now completes such a handover, which is tested only in the simulation. Even apart from that cell, the fleet is far from a p99 of 100 ms: at 300,000 actions/s a leader's machine is about 70% busy, and has little
left for moves, new clusters or a peer's catch-up. [The journal](../growing-a-fleet.md) has the details.

### The pause of a move

`go test ./test/cells -run NONE -bench MovePause -benchtime 1x -history 8.4e6` moves a cluster of 100,000 objects at 2,000 actions/s between two cells of three, and verifies every verdict and alert.
All six nodes shared one busy VM with 32 vCPUs of an AMD EPYC host. The pause is the longest wait for an acknowledgement. In one run of six moves it was 0.9 to 1.1 s,
and 1.2 to 1.3 s with a node of each cell just started from an empty disk. [The journal](../move-pause.md) has its parts.

## Compared with OPA

`make bench-opa` times both engines alternately, three times, on one core of a shared AMD EPYC machine and one trace, without decoding or storage.
Both found exactly the trace's 64 over-commits.

| Engine | Rules | Actions a second |
|---|---|---|
| Plimsoll's ledger | All 17, with evidence | 1,120,000 to 1,220,000 |
| OPA 1.22.4, embedded, with a prepared query and running totals | The two over-commit rules | 5,330 to 5,890 |

## Compared with NATS JetStream

`make bench-jetstream` sends the benchmark's batches through NATS 2.15.3: three servers with `sync_interval: always`, and six streams with three replicas. Every client connects to the leader of its stream.
Its consumer checks nothing. It republishes one action in 300 to a further stream, whose reader measures the latency. The run fails unless every byte is delivered.

Each system ran three times, alternately, on one VM of 32 cores with `--cpu-sets 0-7,8-15,16-23`. The live runs have 30,000 actions/s for 15 s, pregenerated.

| Load | Measure | Plimsoll | JetStream |
|---|---|---|---|
| 60 sources | p50; p99 | 8.4 to 8.5 ms; 14 to 26 ms | 14 to 16 ms; 75 to 105 ms, or 43 to 56 ms with `--streams 12` |
| | Cores of all three | 3.8 to 3.9 | 5.8 to 6.3 |
| One relay (`--sender relay`; `--relay`) | p50; p99 | 7.7 to 8.8 ms; 12.1 to 13.3 ms | 8.1 to 8.4 ms; 12.0 to 12.5 ms |
| | Cores of all three | 2.5 to 2.9 | 1.3 to 1.4 |
| `--backlog 8000000` | Actions a second | 2.3M to 3.3M | 1.9M to 2.4M |
| The same with `--compress` | Actions a second | 2.4M to 3.5M | 3.4M to 4.8M, which it never decompresses |

## The ledger

Three runs, alternated with release 0.1.0, on a VM with 8 vCPUs of a shared AMD EPYC host. Every verdict of the fleets is checked.

```sh
go test ./internal/engine/ledger -run '^$' -bench 'Fleet|Hot|Storm|Churn|Checkpoint' -benchtime 1x
go test ./internal/engine/ledger -run '^$' -bench 'LargePool|Snapshot|Relabel|Million'
```

| Measure | Result | Release 0.1.0 |
|---|---|---|
| Memory of the reference fleet, for each live pod or claim | 196 bytes, of which 3 in the Go heap. The ledger counts 216 towards its limit. | 302 bytes |
| The same for one cluster of 14,000 nodes | 166 bytes | 268 bytes |
| Reference fleet, CPU an action, if 150 actions are spread over the clusters at a time | 3.1 to 3.7 µs | 2.7 to 3.3 µs |
| The same for 10,000 at a time | 2.0 to 2.2 µs | 1.2 to 1.7 µs |
| The same with one violation in ten actions | 5.7 to 6.7 µs | 3.2 to 3.5 µs |
| One hot cluster, elapsed time an action: 1 shard | 1.0 to 1.9 µs | 1.2 to 1.5 µs |
| 4 shards; 16 are no faster | 1.2 to 1.3 µs | 0.9 to 1.1 µs |
| Churn of 5,000 namespaces and 20,000 policies, an action | 1.9 to 4.1 µs | 3.2 to 3.3 µs |
| The same at ten times the size | 4.5 to 5.1 µs | 4.8 to 5.5 µs |
| Relabel among 20,000 distinct selectors | 2.7 to 3.0 µs | 2.1 to 2.3 µs |
| A new tenant that opens 5,000 policies with distinct selectors, and its deletion | 7.6 to 8.3 ms | 1.3 to 1.4 ms |
| Republish of 2,000 devices | 166 to 172 µs | 59 to 88 µs |
| Snapshot of 150,000 pods: to attach | 152 to 182 ms | 147 to 157 ms |
| Unchanged | 100 to 118 ms | 144 to 155 ms |
| With every pod replaced | 189 to 224 ms | 232 to 258 ms |
| With a million active conditions: a page of 1,000 findings; a new configuration | 4.1 to 4.3 ms; 16 to 19 ms | |

An alert lists every tenant on its counter and keeps a condition, neither of which release 0.1.0 did.

| Checkpoint | 60 clusters | One cluster of 14,000 nodes |
|---|---|---|
| Freeze | 7 to 9 ms | 2.0 to 2.6 ms |
| Write, in the background and before compression | 217 MB in 0.7 to 0.8 s | 210 MB in 1.0 s |
| Load, one ledger at a time, before its conditions are evaluated | 3.7 to 4.0 s | 4.4 to 4.7 s |

The ledger is bound by memory latency, and its router is serial. [Sharding](../ledger-sharding.md), [speed](../ledger-speed.md) and
[memory](../off-heap-ledger.md) have the roofline, the profile and what was tried. `-bench Scaling` measures [fifteen inputs that invite quadratic cost](../ledger-linear-cost.md).

## Own rules

The reference fleet with and without `--config bench/own-rules.yaml`, which has 20 [own rules](../../docs/guides/own-rules.md). Three nodes and the generator had 8 cores each of one AMD EPYC virtual machine.
Two machines, with three alternating runs on each. The command is `go run ./bench --cpu-sets 0-7,8-15,16-23` with the flags shown.

| Measure | Target | Without | With 20 rules |
|---|---|---|---|
| `--duration 10s --bugs all=0.0003`: commit to alert, p99 | The same | 14 to 19 ms, and 63 ms in a run that waited for the host | 16 to 20 ms |
| `--backlog 6000000 --compress`, first machine | 80%: **missed** | 1.87 to 2.00M actions/s | 1.26 to 1.45M, or 72% at the median |
| The same, second machine | 80%: **missed** | 1.45 to 1.62M actions/s | 0.70 to 0.95M, or 60% |
| CPU of a node for each action there | | 3.7 to 4.2 µs | 4.8 to 5.8 µs |

Own rules run in a cluster's serial router, and the largest cluster ends a backlog alone. [The journal](../own-rules.md) has the profile.

## The verdict store and the chain

Ranges of three runs on 8 vCPUs of an AMD EPYC, some of which had other work.

`go test ./internal/alerting/verdict -run '^$' -bench 'Queries|Followers'` has 100M actions with 1M alerts, in 340 to 360 MiB on disk:

| Measure | Result |
|---|---|
| Size of the verdicts | 1.13 bytes an action |
| Window of any width | 31 to 32 µs |
| 1,000 verdicts; 10M verdicts | 0.17 to 0.18 ms; 0.38 to 0.55 s |
| Alert by ID; newest 100 alerts | 0.16 to 0.20 ms; 15 to 19 µs |
| Alerts of one node; of one tenant in one cluster; of one second | 65 to 86 ms; 36 to 40 ms; 39 to 48 ms |
| All alerts | 1.4 to 1.6 s |
| 1,000 followers, without HTTP | 14M to 18M deliveries a second |

`go test ./internal/engine/chain -run '^$' -bench LongGap` keeps 5.4M actions behind a gap in 4.5 MiB of Go heap, besides Pebble's own memory, and 116 MiB of disk, and drains them in 3.6 to 4.2 s, without the ledger.

## Kubernetes

These use Kubernetes 1.34.3 and etcd 3.6.17 on VMs of shared AMD EPYC hosts. A direct etcd watch times each commit, and every alert is verified.
[Testing](../../docs/internals/testing.md#kubernetes-on-separate-machines) has the commands for separate machines.

### Each source

`BenchmarkOrderProofs` has 40,000 pods on 1,000 nodes and 500 writes a second, of which one is to a Secret and 20 over-commit a node. The control plane had 8 vCPUs, the agent 4,
and each of the cell's three machines 2. A range covers three runs of 30 s.

| | API server | With the [revision proof](../../docs/start/kubernetes.md#the-revision-proof) | etcd |
|---|---|---|---|
| Commit to alert: p50 | 1.33 to 1.35 s | 11 to 12 ms | 18 to 19 ms |
| Commit to alert: p99 | 1.66 to 1.70 s | 47 to 52 ms | 26 to 30 ms |
| Start of the write request to alert: p99 | 1.67 to 1.71 s | 55 to 66 ms | 42 to 51 ms |
| Cores of the agent | 0.16 to 0.23 | 0.29 to 0.34 | 0.51 to 0.57 |
| Cores of the API server and etcd | 3.3 to 3.8 | 3.3 to 3.9 | 3.4 to 3.7 |

The last row varies more between rounds than between sources. The revision proof had permission to watch every kind.

### The whole path, with faults

In `BenchmarkWholePath`, six control planes with their schedulers, each on a machine of its own, feed a cell of three machines with 4 vCPUs, beside the reference load.
Each makes about 160 commits a second and gets a violation every 2 s, for 8 minutes. [The journal](whole-path.md) has the setup and the faults.

All 1,440 violations paged once at a webhook, nothing else paged, and no window was lost.

| Commit to page | API server | With the revision proof | etcd |
|---|---|---|---|
| No fault: p50; p99 | 1.33 s; 1.69 s | 39 ms; 153 ms | 45 ms; 129 ms |
| A node of the cell is killed or paused every 20 s: p99 | 1.68 s | 98 ms | 146 ms |

Each figure has 118 to 243 pages, so a p99 is one of the three slowest.

### Takeovers

`make bench-kubernetes TEST_FLAGS='-bench BenchmarkTakeover'` runs a small control plane, a cell of three nodes and two agents with the API server source on one machine, here a busy one with 32 vCPUs.
It makes about seven violations a second and repeats each fault ten times. A range covers one run each with Kubernetes 1.34.3 and 1.37.2. Every violation paged.

| Fault | Commit to page: p99 | Slowest | Takeovers |
|---|---|---|---|
| None | 1.49 to 1.57 s | 1.61 s | 0 |
| The sending agent is killed | 1.85 to 1.87 s | 2.03 s | 10 |
| It is paused | 1.77 to 1.81 s | 2.06 s | 10 |
| It stops on SIGTERM | 1.62 to 1.66 s | 1.74 s | 10 |
| The cell's leader is killed or paused | 1.46 to 1.50 s | 1.54 s | 0 |
| The sending agent and the leader are paused together (1.34.3 only) | 1.87 s | 2.06 s | 10 |

### Large and idle clusters

`make bench-kubernetes` runs a control plane, a three-node cell and the agents on one machine, here with 8 vCPUs. A range covers three samples, and any other figure is from one run.

| | API server source | etcd source |
|---|---|---|
| 250 over-commits by kube-scheduler: p99 from the commit; from the pod's submission | 1.69 s; 1.75 s | 29 ms; 93 ms |
| 150,000 pods of 3 KiB on 5,000 nodes: start to `current` | 12 to 21 s | 8.5 to 9.4 s |
| The same: API server and etcd CPU during the start | 13 to 24 s | 7 s |
| The same: peak memory at the start; at 1,379 writes/s | 258 to 259 MiB; 273 MiB | 268 to 270 MiB; 282 MiB |
| The same: cores when idle; at that rate | 0.04; 0.35 | 0.01; 0.46 |
| The same: largest lag at that rate | 2.0 s | 0.16 s |
| Requests added to an idle API server | 48 to 50 a second | 2.6 a second |
| Cores of an idle API server and etcd (0.05 to 0.07 without an agent) | 0.16 to 0.17 | 0.08 to 0.09 |
| Start of the cell to `current`, after 20 minutes down and 52,600 actions (on a busy machine with 32 vCPUs) | at most 1.8 s | at most 1.8 s |

Both sources stayed `current` under load. Each custom kind that the cluster defines and the agent follows adds about three requests a second to the API server source.

`go test -tags kubernetes ./test/kubernetes -run '^$' -bench Synthetic -benchtime 1x -synthetic-pods N` attaches an agent to a synthetic API server with 5,000 writes a second, which it already has during the start.
Each figure is from one run on a machine with 32 vCPUs, with `GOMAXPROCS=8` and `GOMEMLIMIT=1950MiB`.

| Pods | Result |
|---|---|
| 300,000 | `current` after 67 s, and in every sample of the next 25 s. The largest lag was 1.4 s, with 2.3 cores and a peak of 998 MiB. |
| 700,000 | Loaded in 63 s. The cell refuses that snapshot at the default `limits.ledger_bytes`, which the benchmark does not raise, and the agent exits. |
| 1,000,000 | Not `current` after 250 s, with 2.4 GiB. |

`go test ./internal/source/kube/adapters -run '^$' -bench RepublishAndEncode` maps a new generation of one pool, with 128 devices a slice and every cost changed. In three runs on 4 vCPUs of a busy machine it took
11 to 12 ms for 2,048 devices, 94 to 109 ms for 16,384, and 0.58 to 0.78 s for 76,800.

`go test ./internal/source/kube/adapters -run '^$' -bench PolicyCommit` maps one commit among 5,000 namespaces with 20,000 network policies. These are three runs on 6 vCPUs of a busy machine:

| Commit | Time |
|---|---|
| One NetworkPolicy, or one namespace | 0.1 to 0.6 ms |
| A cluster-wide policy that denies ingress on a port which no other policy opens | 77 to 88 ms |
| One that admits a monitoring namespace | 184 to 226 ms |
| One that denies egress on a port | 0.45 to 0.50 s |
| One that denies all ingress, and so affects every policy | 1.1 to 1.3 s |

## The replicated log

`go test -run '^$' -bench . ./internal/raftlog/wal`, on an AMD EPYC machine (32 vCPUs, one disk) that was shared with other work:

| Measure | Range of two or three runs |
|---|---|
| One synced append of 4 KiB | 0.9 to 1.0 ms |
| Synced appends from 60 writers, 4 KiB / 64 KiB | 125 / 278 to 361 MB/s |
| Opening 1 GiB of log from the page cache, on 6 vCPUs | 0.41 to 0.62 s |

## Faults

`make test-faults` runs the [fault suite](../../docs/internals/testing.md#fault-suite) at 30,000 actions/s. Its time limits assume 32 idle vCPUs. These runs had a quarter of that: one AMD EPYC virtual machine
with 8 vCPUs for each whole cell and its recorder, without TLS. There **every scenario passes but `AlertStorm-5` and `TestCatchUp/5`**, which miss time limits with the machine about 90% busy.
Both pass on 32 idle vCPUs: the storm's latest alert took 0.16 s, and the catch-up had a p99 of 31 ms on the other nodes. No run had a lost or wrong verdict, a missing or repeated alert, or a false status. Each figure is from one run, and misses are bold.

| Measure | Limit | 3 nodes | 5 nodes |
|---|---|---|---|
| Kill, pause, partition or power loss of one node: highest p99 in the 10 s around it | 3 s | 0.13 s | 0.13 s |
| The same: latest alert | 1.5 s | 0.22 s | 0.38 s |
| Restart with an old, empty or damaged disk: latest alert | 1.5 s | 0.62 s | 0.54 s |
| Hung, slow or full disk: highest p99 | 3 s | 0.03 s | 0.06 s |
| Two of five nodes down: highest p99 | 3 s | | 0.74 s |
| Kill during a storm of 3,000 alerts/s: latest alert | 1.5 s | 0.32 s | **4.9 s** |
| A log stalled for 2 s: latest alert | 2.3 s | 2.01 s | 2.06 s |
| The same: p99 of the other clusters | 100 ms | 33 ms | 73 ms |
| Last `current` after losing quorum, in either size | 1.5 s | 1.0 s | 1.0 s |
| After missing over 36M actions, with the old disk or an empty one: ready | 20 s | 4.9 to 5.4 s | 7.5 to 7.7 s |
| The same: has its whole history | 20 s | 10.1 to 10.7 s | 13.9 and **23.6 s** |
| The same: p99 on the other nodes | 100 ms | 73 to 74 ms | **146 and 356 ms** |
| A follower paused for 10 s among 4,000 clusters: caught up | 20 s | 0.8 s | |
| Power cut of the cell to the first new verdict, early in a run; at over 40M actions | | 2.3 to 4.0 s; 5.1 s | 3.4 to 5.9 s; 10.7 s |
| Ten times the capacity of one-core nodes: throughput kept; peak memory | 3 GiB | 70%; 1.1 GiB | 77%; 1.0 GiB |
| Extreme input in one cluster: peak memory; p99 of another cluster | 3 GiB; 3 s | 2.2 GiB; 0.50 s | |
| 30 minutes of random faults: memory growth; peak disk | 25%; 3 GiB | 8 to 15%; 2.5 GiB | |
| The same: latest alert | 1.5 s | 0.57 s | |
| A gap of 30 minutes: memory growth; peak disk | 25%; 6 GiB | 8 to 14%; 3.0 GiB | |
| Checking the 11.5M actions behind it; p99 of the other clusters meanwhile | 120 s; 3 s | 84 s; 0.23 s | |

On 8 vCPUs the catch-up and the storm have little margin with 3 nodes too, and some runs of nearly the same code missed their limits.
The journal has [every scenario](../fault-suite.md#the-whole-suite-on-8-vcpu-machines), and the runs [on separate machines](separate-machine-faults.md).

## Restart and catch-up

Three nodes had a VM with 8 vCPUs each, with TLS, under `bench --server A,B,C --failover --bugs all=0.0001` at 30,000 actions/s, which verified every verdict on all three at the end.
Their stores were at the default limits, filled by `go run ./bench/fill`: 8 GiB of verdicts and 8 GiB of alerts, in 10.1 GiB on disk. Times are from the start of the process, with a cold page cache.

| The node has | Runs | Ready | [`serving`](../../docs/reference/retention.md#history-after-a-catch-up), after fetching | Highest p99 of the cell in 10 s |
|---|---|---|---|---|
| Its disk of 20 minutes ago | 3 | 4.9 to 5.8 s; the target of 5 s is **missed** | 9 to 11 s; 0.25 GB | 55 to 70 ms |
| An empty disk | 3 | 3.4 to 6.0 s | 170 to 197 s; 11.1 GB | 26 to 93 ms, and once 208 ms for the kill of the node, which had led |
| Its current disk, with 1 GB of logs | 1 | 5.4 s | At once | 26 ms |

The time to readiness does not depend on the retained history. It is that of reading the local logs, about 1.4 s for each GB, and of copying 134 MB of ledgers at `--catch-up-rate`, or at the network's rate if that is lower.
The history follows at the same rate. The cell's p99 with no node starting was 18 to 25 ms at best, and often 40 to 60 ms.

`bench/catch-up.sh` compares replay with a peer's checkpoint on one machine. [The journal](../lazy-history.md#measurements) has every run.

## API and client

Three runs of `BenchmarkFeedFollowers` and `BenchmarkSender` from `make bench-api`. A cell of three and its clients shared 8 vCPUs of an otherwise idle AMD EPYC machine. The alert rows send 100
violations a second and no other load, and measure from the time at which each was due.

| Measure | Result |
|---|---|
| Commit to alert, 1 follower: p50; p99 | 2.7 to 3.2 ms; 4.0 to 4.4 ms |
| Commit to alert, 1,000 followers of one node, for 2.3 to 2.4 more cores: p50; p99; maximum | 11 to 12 ms; 47 to 48 ms; 83 to 89 ms |
| One `client.Sender` into a server that discards the bodies | 3.4M to 4.1M actions/s in binary, 1.4M to 1.6M in JSON lines |

## `plimsoll check`

`taskset -c 0-7 plimsoll check FILE` on the 10.6M actions of `plimsoll simulate --preset reference --rate 30000 --duration 300s --output FILE`,
on the same machine: 2.35M to 2.91M actions/s in six runs. The target is 2M. [The journal](../backlog-speed.md#plimsoll-check) has the steps.

## Seed 1, shortly before release 0.3.0

The reference fleet has 60 simulated clusters with 1.5 million live pods and claims, and commits 30,000 actions/s.
[`bench`](../../docs/internals/simulator.md#benchmark) times each alert from the moment at which its action was due, and compares every verdict and alert on every node with the ground truth.
Three nodes and the generator had 8 cores each of an otherwise idle AMD EPYC virtual machine, over loopback and without TLS. Each load ran three times with seed 1, unless its row says otherwise.

| Load | Measure | Result |
|---|---|---|
| Reference fleet | CPU time of the leader for an action | 52 to 55 µs |
| `--preset bad-release --kill-after 14s` | p99 of the largest cluster | 229, 236 and 459 ms |
| | p99 of the healthy clusters | 75, 81 and 151 ms |
| `--preset many-clusters --sender agents --duration 15s`, 11 runs with small variations | p99 | 203 to 283 ms |
| `--backlog 8000000 --compress` | Checked actions a second | 1.84M, 2.06M and 2.08M |

## Release 0.3.0

The [method and the loads](../../docs/reference/performance.md#one-cell) are the current ones, but the generator still coupled its clusters.
Each value is one run. The runs alternated with release 0.2.0, and each pair had a seed of its own. Latencies are from commit to alert.

| Load | Measure | Target | Result | Release 0.2.0 |
|---|---|---|---|---|
| `reference` | p99 | | 14.1, 14.9, 13.9 ms | 15.6, 15.5, 17.3 ms |
| | CPU time of the busiest node for an action | 20 µs: **missed** | 58, 59, 54 µs | 58, 56, 60 µs |
| | Peak memory | | 1,227, 1,265, 1,208 MiB | 1,110, 1,236, 1,036 MiB |
| `reference-kill` | Latest alert | | 108, 115, 79 ms | 128, 125, 67 ms |
| `archive` | p99; latest alert | No loss | 14.9, 14.4 ms; 47, 38 ms | |
| `bad-release` | p99 of the largest cluster | 1 s: met | 183, 117, 96 ms | 35, 39, 35 s |
| | p99 of the healthy clusters | 100 ms: **missed once** | 101, 83, 68 ms | 1.5, 1.1, 1.4 s |
| `bad-release-kill` | p99 of the largest cluster | 1 s: met | 282, 199, 184 ms | 42, 34 s |
| | p99 of the healthy clusters | 100 ms: **missed once** | 158, 84, 75 ms | 378, 605 ms |
| `many-clusters` | p99 | 250 ms: met | 128, 81, 146 ms | 1.1, 1.0, 1.4 s |
| | Peak memory | | 5,466, 5,324, 5,526 MiB | 4,036, 4,027, 3,979 MiB |
| `many-agents` | p99 | 250 ms: **missed twice** | 249.5, 423, 397 ms | Too many connections |
| `ten-times` | p99 | See below | 69, 68, 66 ms | 1,567, 75, 72 ms |
| | Peak memory | See below | 3,935, 4,027, 3,581 MiB | 3,721, 3,684, 3,719 MiB |
| `ten-times-kill` | Latest alert | 500 ms: met in both runs | 213, 273 ms | Not run |
| `backlog` | Checked actions/s | 3M: **missed** | 2.18M, 1.87M, 2.06M | 1.87M, 2.03M, 2.05M |
| `saturation` | Checked actions/s of the relay | | 376,000, 388,000 | Not run |
| `overload` | Checked actions/s of the relay | 90% of the best: no lower than in `saturation` | 445,000, 488,000, 507,000 | 58,000, 86,000, 86,000 |
| | p99 of the quiet clusters | 3 s: met | 0.88, 1.11, 0.89 s | 5.1, 3.5, 4.1 s |

- `reference`, both bad releases and both loads of 10,000 clusters ran at commit 95228298 with seeds 7401 to 7403, and so did the third `overload`. The others ran at b0867117 with seeds 7301 to 7303.
- A row with two values had two complete runs. A third `ten-times-kill` reached the time limit of the series during its verification.
- The host withheld CPU time during the first runs of release 0.2.0 with seed 7301, which probably explains its 1,567 ms. The other two runs of `ten-times` differ little between the releases.
- The agents of `many-agents` knew only the leader, because the generator could open 20,000 files. They neither hedged nor failed over.
- With an archive, a node peaked at 2.4 GiB. On a busy machine, [two of three runs](../archive-index.md#density-and-cost) with the index had a stall, of 232 and 493 ms.

### Ten times the fleet for twenty minutes

The load of `ten-times` ran once for 20 minutes at commit b0867117, with TLS. Three nodes and three generators each had a virtual machine with 8 vCPUs of a shared host. Every verdict and alert was right.

| Measure | Target | Result |
|---|---|---|
| p99 of each generator's alerts | 100 ms: **missed** | 385, 422 and 1,191 ms |
| Peak memory of a node | 4 GiB: **missed** | 5.1 GiB |

The p99 and the memory both grew during the run. [The journal](../ten-times-the-fleet.md#twenty-minutes-after-the-redesigns) has the command and the course.

### Ten cells of release 0.3.0

[`bench/growth.sh`](../../docs/internals/simulator.md#a-growing-fleet) ran once at commit 198df3b1, with 30 nodes on virtual machines of 8 vCPUs and TLS. 6,000 clusters sent 3M actions/s for almost four minutes.
A node was killed or paused every 15 s, eleven in all, and one leader lost three of its CPUs.

| Alerts | p50 | p99 | Latest |
|---|---|---|---|
| Before the first fault, by 10 s interval | 63 to 75 ms | 0.24 to 0.53 s | 2.0 s |
| All at full load | 66 ms | 3.7 s | 21 s |

**This run broke the promise of a p99 under 3 s.** Of the 30 generators, 26 verified all their verdicts, and four had not finished when the run ended. [The journal](../growing-a-fleet.md#ten-cells-with-automatic-balancing) has the command and the causes.
