# Node faults in cells at full load

With [ten cells at 3M actions/s](growing-a-fleet.md#ten-cells-with-automatic-balancing) and a node fault every 15 s, the p99 was 3.7 s, and 8.5 s in one cell. The target was 250 ms, and 3 s in every cell.
**One run now has 195 ms, and 590 ms in its worst cell.** Much of the old figure was probably the generators' own delay, so the two runs do not show what the changes to the nodes gained.

Each cell below has 600 clusters, 15M objects and 300,000 actions/s, on three VMs of 8 vCPUs (AMD EPYC, of generations that differ by up to a factor of two), with TLS. Traffic passes through tunnels that take about a core of each node.
`bench/growth.sh` now records each machine's busy and stolen time. Each row is one run.

## The runs

A small cell on one machine shows nothing: its checkpoint has 13 MB, and its p99 is 41 ms. A full one needs 24 cores and its generators 12 or more.

| | The question for several machines | Generators' vCPUs | p50, ms | p99, ms | Answer |
|---|---|---|---|---|---|
| 1 | Does one cell of release 0.3.0, with a fault every 45 s, show the seconds? | 4 | 47 | 174 | No. Its two slowest intervals were each one generator's own delay. Two of three restarts [downloaded a checkpoint](bugs/download-after-a-short-absence.md). |
| 2 | Do three cells, with moves off a leader that has four CPUs? | 4 | 49 to 62 | 167 to 259 | No. But a [stale plan](bugs/no-relief-in-a-busy-fleet.md) delayed the relief, a [replay took over 50 s](bugs/replay-reads-the-log-many-times.md), and a status [listed a cluster twice](bugs/moving-cluster-listed-twice.md). |
| 3 | Is a replay faster if it detaches no clusters? Two cells, one with that change. | 4 | | Over 50,000 | Yes: 12.6 and 4.4 s, against 27 and over 45 s. The 4.4 s had a newer checkpoint. **The generators collapsed,** and only three of six verified. |
| 4 | Do ten cells meet the target? | 4 | 77 | 18,645 | Unknown: 15 of 30 generators had an own delay of over 1 s at p99. All verified. |
| 5 | The same, and a starved leader hands over | 8 | 54 | **195** | Yes. The generators' own delay was at most 6 ms at p99. |

The runs took 123 core-hours, of which runs 4 and 5 took 100.

## The generator made the seconds

Our guess was that downloads and slow cells caused them. In run 1, a download left the p99 at 80 to 150 ms.

A generator that had fallen behind, for a garbage collection or a stolen second, sent each of its 5 ms intervals by itself, where the cell had asked for one batch every 50 ms. That took it from 1.6 to 3.1 cores, so it never recovered,
and it saturated the leader too. It now keeps the interval, as a `client.Sender` does. Run 4 had that change, and shows that it is not enough: with ten feeds to follow, a generator needs 2.4 to 3.7 cores, and 4 vCPUs leave it no slack.

## A leader without CPU time

The six generators of run 4 that kept up saw a p99 of 0.19 to 0.63 s in eight cells, and 1.7 and 2.6 s in two. In the worst, the host took 1 to 3 of the leader's cores for 100 s, while both followers had five idle.
Balancing moved 22 clusters in that time, at 2 to 4 s each, without a visible effect. When an election happened to replace the leader, the p99 fell from 1.4 s to 0.17 s.

| Option | Outcome |
|---|---|
| Move clusters faster | Not built. Concurrent moves [take the cycles that the cell has left](automatic-balancing.md#runs). |
| Hand over at a utilization of 90% | Not built. A leader that is only busy, as with 10,000 agents, would pass its load and a storm of reconnections to an equal machine. |
| Read the stolen time | Not built. It misses quotas and other processes. |
| **Hand over at 90%, if the process gets at most 65% of its cores and a peer is at 55% or less** | Chosen. The node then abstains for ten minutes, so the nodes do not take turns. |

In run 5 that happened five times, in three cells. The cell whose leader was limited to five CPUs had a p99 of 154 ms. The gain was not measured by itself.
The successor is the next by name, not the least busy: the worst cell's first leader, at 61% with little stolen time, handed over to a node that lost two to four cores, and so needed a second transfer.

## Ten cells

```sh
bench/growth.sh ... --stages 10@0@10 --rebalances '' --end 290 --load '--scale 3.3333 --rate 100000 --garbage-gib 12' --faults 110,15,1 --slow-cell c5@140@0-4
```

From second 47, 6,000 clusters sent 3M actions/s. Six nodes were killed and five paused. All 30 generators verified every verdict, alert and recorded status, for 748M actions.

| Alerts | p50 | p99 | Latest |
|---|---|---|---|
| All 184,147 at full load | 54 ms | 195 ms | 4.9 s |
| By 10 s interval | 48 to 61 ms | 108 to 470 ms | |
| The cell with the most stolen time on a leader | 67 ms | 590 ms | 3.8 s |
| The other nine cells | 44 to 60 ms | 106 to 192 ms | 4.9 s |

Balancing moved 100 clusters, 56 of them off the worst cell. No node downloaded a checkpoint. The nodes peaked at 3.9 to 5.6 GiB.

## What stands in the way

- **A restarted node needs 20 to 49 s to be ready.** A cluster's file is rewritten at every second checkpoint, and writing takes 35 to 45 s, so a restart replays about 100 s of input, at 1 to 2M actions/s. Its log counts for the majority meanwhile.
  In run 1, on faster machines, a download took 20 and 34 s, and a replay 14 s. Rewriting every file each time would cost each node 0.4 cores for twice as long.
- **Ten alerts took over 3 s.** Their causes were not traced. A move still pauses a large cluster for seconds.
- A leader uses 5 to 6 of its 8 cores, tunnel included, so a host that takes two more is felt at once.

## A large catch-up on separate machines

**The question for several machines:** is a node that has missed 36 million actions ready within 20 s, with a p99 under 100 ms on the others? Only earlier builds were measured there.

Three nodes and `verifycell record` had 8 vCPUs each, with TLS, a round trip of 3 ms and 0.1% loss, at 30,000 actions/s. One node returned four times, and the history of 45M actions passed its check of safety.

| Its disk | Ready, s | With its history, s | p99 of the others in the 10 s around its start, ms | Stolen from the other follower |
|---|---|---|---|---|
| Old | 7.3 | 15.1 | **115** | 13 to 41% |
| Old | 6.9 | 15.2 | **110** | 26 to 38% |
| Empty | 4.4 | 12.3 | **140** | 23 to 42% |
| Empty | 4.5 | 11.3 | 47 | 3 to 8% |

**The 20 s were met each time, and the 100 ms once.** The three misses came while the host took about a third of the only follower, which every commit needs. That agrees with [the earlier series](catch-up-latency.md#causes).
No change was tried: the download of 142 MB takes 2.5 to 4.3 s, and no majority exists without that follower.
