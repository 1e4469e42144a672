# Moving clusters off an overloaded cell

With ten cells at 3M actions/s, one leader that lost a third of its CPU had a p99 of 50 s, and nothing moved its clusters. `cells rebalance` estimates a cell's load from its input
and its core count, so it cannot see a slow machine.

## Measuring utilization

| Option | Outcome |
|---|---|
| CPU time divided by the cores | Not built. It falls when cores are withheld, which is the case that matters. |
| The runtime's `/cpu/classes/idle` | Not built. It is updated only at a garbage collection. |
| Running and waiting times of all threads in `/proc`, with the steal time | Measured beside the next option. It is exact, but needs Linux, and lacks the steal time of a running thread. |
| Sample the running and runnable goroutines every 37 ms | A node with two CPUs and four busy processes on each read only 0.58 to 0.69. The sampler runs only when the process has a CPU. |
| **The same, with the delay of each sample counted as full demand** | Chosen. That node read 0.63 to 0.94 in two runs, at a third more load. |

The samples overstate a load that arrives in bursts on a timer. A synthetic one that used 0.52 of eight CPUs, and waited for them another 0.21, read 0.88. That errs towards fewer moves to a cell, and towards more moves off it.

A full event loop need not show in the utilization of eight cores. So a cell also counts as overloaded if a tenth of its clusters lag at 40% or more. One lagging cluster does not count, because it may have a backlog of its own, and would drive all others out.

## Deciding

A cell sheds above 75% down to 60%, and takes clusters up to 60%. Utilization is taken to be proportional to the input, which overstates a cluster's cost, since batches grow with the load. So both sides end nearer to where they began than predicted, and a later round continues.
A property test with cells of different speeds checks that the rounds end, and that no target becomes a source.

The switch is in the directory's layout and not in the configuration, because its default depends on how the fleet began, and a file that omits it must not change it.

The leader keeps the times of its moves only in memory. Replicating them would prevent one early repetition after a change of the leader, which was not worth a format.

## Runs

`BenchmarkBalancing` has four cells of one node with two CPUs each, and 160 clusters at 160,000 actions/s. Busy processes start on one cell's CPUs. These are single runs on a busy machine, and each verified every verdict and alert.

| Busy processes for each CPU | Moves | That cell's utilization | Longest wait for an acknowledgement |
|---|---|---|---|
| 1, with the first sampler | None | 0.46 to 0.55 | 78 ms |
| 4, with up to twelve moves at once | 11, within 15 s; none in the next 50 s | 0.94, then 0.67 to 0.72 | 3.1 s during the moves, then under 340 ms |
| 4, with one move at a time | None | 0.63 to 0.76 | 340 ms |

Concurrent moves took the few cycles that the cell had left, so it now makes one at a time.

## What stands in the way

A cell is relieved 15 to 20 s after its overload begins, and its alerts can be late until then. With [ten cells at 3M actions/s](growing-a-fleet.md#ten-cells-with-automatic-balancing) it did not relieve the slowest cell.
