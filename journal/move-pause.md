# Shortening the pause of a move

A cluster of 100,000 objects with 8.4M actions in its last 70 minutes paused for 1.4 to 4.5 s ([the earlier account](growing-a-fleet.md#the-pause-of-a-move)).
The directory cannot move clusters by itself with such a pause. The goal is under 1 s.

## Where the time went

One move of `BenchmarkMovePause` was traced in each build, with all six nodes on a busy machine of 32 cores. The state had about 100 parts of 512 KiB, most of them digests.

| Step under the fence, ms | One part in flight | Eight in flight |
|---|---|---|
| The newest verdicts | 190 | 120 |
| The state, from the source's store into the target's log | 740 | 300 |
| The adoption | 360 | 270, of which the ledger 220 and the digests 50 |
| The lease, the incidents and the decision | 160 | 110 |
| The pauses of all six moves of that run | 1,260 to 2,920 | 900 to 1,300 |

The two runs had different loads beside them, so only the second row shows the change by itself.

## Options

| Option | Outcome |
|---|---|
| **Eight parts in flight** | Chosen. It changes no format. The copy now takes as long as the source needs to write the state, so a larger window gains nothing. |
| Copy the digests before the fence | Not built. The earlier account took it for the right one, but the digests cost only 50 ms of the adoption, and less than 300 ms of the copy. A staged copy without a recorded move would also need its own cleanup. |
| Write the digests to the store in batches | Not built, for the same 50 ms. |

## What stands in the way

The ledger is written, copied and loaded in sequence, and loading it takes 220 ms. The pause still grows with the digests, by about 25 ms for each million actions.
In the first row nearly all time passes before the source's export begins, probably while its publisher is busy. That was not traced further.
