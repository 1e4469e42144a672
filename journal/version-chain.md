# The version chain and its waiting actions

## Problem

The chain has two very different loads. Normally a cut's actions come interleaved from two or more logs and form an almost complete chain, and the whole
node has 4 µs for each. Rarely a gap stays open for 30 minutes, which at 3,000 actions/s is 5.4 million waiting actions. A decoded action keeps its
whole batch allocated, so even one waiting action for each batch would keep every batch of those 30 minutes. And every node must produce the same bytes,
although each spills and checkpoints at its own moments.

## Waiting actions

| Option | Outcome |
|---|---|
| A map from `prev_version` to action | Not built. It cannot find "the lowest action with `prev_version` ≤ the end", and spilling it costs one key for each action. |
| One Pebble key for each waiting action | Not built. Detecting duplicates needs a read for each arrival, and single actions hardly compress. |
| Sorted blocks, merged through a heap | Chosen |

A cut's arrivals are radix-sorted and merged into one list. What is still there after 64 cuts or 262,144 further actions is written as blocks of up to 256. Duplicates
stay in the queue and are compared when the chain passes them, in order of arrival. That is what makes the output independent of spilling; the price is that a conflict
between two waiting actions is named late.

Draining loads every block that overlaps the head. With shuffled input and small spills that would be all of them, so spills are re-sorted into one run for each MiB.

`BenchmarkLongGap` holds the 5.4 million actions in 37 MiB of heap, Pebble's included, and 88 MiB of disk. Spilling takes 1.2 to 1.6 µs an action and draining 0.6 to 0.8 µs (nine runs, 8 vCPUs of an AMD EPYC).
Without a gap the chain costs 29 to 77 ns an action beside the digest in cuts of 10,000, and 150 to 170 ns in cuts of 4.

## Snapshots in `check`

Input order must not matter there, so strictly no snapshot may skip a version until the input has ended. But nearly every recording starts with a snapshot, and
holding all of it means encoding and decoding every action once more. So `check` evaluates as it reads, and starts again with everything held only if an action turns up whose version was skipped.

The property test against the model found a hole in that after 7,758 cases. A long skip takes several cuts, and an action that arrived inside the unfinished part was skipped
without being reported as late. `check` then printed `unchecked` for an action that was `safe` in another order.

## Duplicates of any age

Keeping every version in the evaluator would repeat the verdict store. It keeps 70 minutes of versions with 32-bit digests, and hands an older arrival to the verdict store, which knows
whether that version has a verdict. 64-bit digests would have cost 9 bytes an action instead of 5, to notice one more conflict in four billion.

## A source that never returns

The first version gave the actions behind a lost gap their verdict at the next snapshot. Running the conformance cases through a cell showed the flaw: one case has no snapshot, so
three acknowledged actions never got a verdict. The spilled data of a source that keeps sending without a snapshot would also have grown for ever.

| Option | Why not |
|---|---|
| `unchecked` for all that waits, at the timeout | It discards a snapshot that is partly received at that moment, with everything after it. |
| The same, but only if the source was silent for the whole timeout | A source that keeps sending never gets verdicts. |
| Repeat the timer, and give up what waited at the preceding timeout | Chosen: a verdict within two timeouts |

## Range deletions

Each snapshot's parts were removed with one range deletion. Pebble sorts a memtable's range deletions again at the first read after each new one, so checking 5,000 empty snapshots
took 9.4 s. Deleting by key takes 0.27 s (single runs on a busy machine).
