# From log block to verdict store

## Problem

2M actions/s on 8 cores leave 4 µs of CPU for each action, for everything. Cuts are evaluated one after another, so evaluation also has to take at most 500 ns of wall time for each action, or 1 µs for
the target of 1M/s in one cluster.

`BenchmarkPipeline` in `internal/verdict` runs 1.2M actions of a simulated fleet through each stage in turn. Figures are nanoseconds an action from three alternating runs, on 8 vCPUs of a 32-vCPU AMD EPYC whose other
cores ran the other benchmarks. The same binary varied by up to 45% between runs.

## Where the time went

Reference fleet, cuts of 20,000, before any speed work. The lower bounds are estimates.

| Stage | Measured | Lower bound |
|---|---|---|
| Decoding | 460 to 580 | About 100, for writing several hundred bytes of structures |
| Chain without digests (its own benchmark) | 33 to 120 | About 20: two radix passes, a merge and one read of each action |
| Digests (likewise) | 180 to 240 | About 10 for the hash; the rest is encoding the action again |
| Encoding and decoding the result | 23 to 29 | About 5, plus the alerts' JSON |
| Verdict store | 14 to 18 | About 5, likewise |
| Pebble's flushes and compactions of the digests (`BenchmarkDigestHistory`, busy machine) | about 60 of CPU | About 10 |
| All stages, CPU | 3,030 to 3,620 | |

A profile gave 60% to the ledger. I had expected the chain and the store to matter; together they are about 3%. What the evaluator can change is how much runs in parallel.

## Changes

Wall time of evaluation, each row against the one before:

| Change | Reference fleet | One cluster | Judgement |
|---|---|---|---|
| None | 674, 716, 678 | 1,793, 2,273, 2,610 | |
| Digests on their own goroutine, beside the ledger | 711, 665, 628 | 1,736, 1,705, 2,482 | The ranges overlap. Relative to the same run's decoding time, which tracks the machine's speed, it gains 2 to 16% and 8 to 19%. Kept. |
| A fixed set of goroutines instead of one for each cluster | 700, 683, 594 | not affected | No measurable gain. Kept, because it lets the goroutine count follow the size of the cut. |

A node that replays its log gets the small cuts of normal load, and they kept it on one core. `ApplyQueued` lets each cluster run through many cuts without waiting for the others. With cuts of 150 actions, 64 at a time take
842, 779 and 1,024 against 1,989, 2,037 and 2,318 one at a time, for the same CPU. The ledger still gets each cut's actions separately: joining them would be faster, but the time for exceptions and the extent of a panic belong to the cut.

Restoring loaded the ledgers one after another. In parallel, the reference fleet opens in 0.8 to 1.6 s. The serial version was not timed in this benchmark; the same fleet in one ledger takes 3.1 to 4.0 s.

| Tried and dropped | Result |
|---|---|
| No compression in Pebble, since digests are random | No gain: 7.3 and 8.2 s of CPU for 120M actions, against 7.0 and 7.5 |
| `L0CompactionThreshold` 16 instead of 4 | 6.2 and 6.8 s, which is 6 ns an action. Not worth slower reads. |

## What remains

With the concurrent work on the ledger and the decoder, evaluation takes 523 to 652 for the reference fleet and 1,287 to 1,747 in one cluster, so both targets are missed. A cut ends when its busiest cluster does, and the reference fleet
keeps about four of the eight cores busy. Only a faster or more parallel ledger shortens that.
