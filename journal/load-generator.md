# The load generator as an instrument

## The problem

In the run of [ten cells](growing-a-fleet.md), every cell had its peaks in the same intervals, also one without a fault, and generators were at times over 5 s late.
All clusters of a generator shared one window of 64 MiB by weight, so a small cluster could have 16 requests open, where a `client.Sender` has 256.
A cluster with a full window stopped generating after half a second. When its cell came back, it generated its whole backlog at once, on the cores that the other clusters needed.
The generator also reported only its longest delay, and only that of generation, so a run could not tell a slow cell from a paused generator or a busy hypervisor.

## The changes

- `bench` gives each cluster a window of 32 MiB and a queue of 20 s. Its generator follows the clock, and no longer the acknowledgements.
  The initial state and `--backlog` keep the shared window: they have no due times, and 10,000 windows would bound nothing.
- The generator's delay is recorded for each batch interval, and includes a late timer. `bench` prints its p99 and its maximum, and the stolen CPU time.
  Latency is still measured from the due time, so it includes that delay.
- `--busy-cores` pins busy processes to the nodes' cores. Each checks that its parent is alive, so none outlives a `bench` that is killed.
- 10,000 agents need 30,000 connections, and a process may open 20,000 files, so they used to know only the leader. The agents of the smaller clusters now run in further processes, which get their batches over `net/rpc`.
  Independent generators would save that hop, but the phases, the kill and the verification would each need a merge.

## Twenty minutes at 300,000 actions/s

Pregenerated, that load is 59 GB. Generated on the way, it takes 3.8 of the generator's 8 cores and allocates 0.38 GiB a second, so `ten-times-long` collects garbage every 80 s.
In a run of 70 s the generator was 17 ms late at p99, against 4 ms when pregenerated. Busy clusters all generated their chunks at the same instant, so each now has its own phase, and yields after every interval.

## A late generator stayed late

On generators of 4 vCPUs at 100,000 actions/s, one collection or stolen second raised the CPU use from 1.6 to 3.1 cores for good, and the delay grew to 55 s.
A cluster that was behind sent each interval of 5 ms as soon as it was generated, so the paced cell got ten times the batches. It now keeps the cell's interval then too.
