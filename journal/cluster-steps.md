# Steps, files and write-once blocks

## Problem

Release 0.1.0 evaluated all clusters in lock step, one cut at a time. A snapshot of 1.5M pods delayed every other cluster by 4 to 6 s. A cut's budget counted
actions, so 1,800 republishes of 1 MiB behind one gap were decoded at once and ran every node out of memory, again at each restart. Snapshots were merged in memory.
And a checkpoint had to freeze all clusters at one cut, because their blocks in the shared store were rewritten and deleted in place.

## Steps

A cluster now takes the log entries that concern it, one at a time, and works each off in steps of at most 256 actions or 1 MiB. Nothing but the entries
decides where a step ends, so nodes agree without exchanging cuts.

- **Every added entry yields a step,** even a stale timeout. Dropping empty steps would save a few results, but then "no entry lacks a published result" could not be read off
  a position, and the status needs that.
- **A position's index names the last entry that is finished,** not the last one started, for the same reason.
- **A snapshot gets a step that admits no arrivals.** The scheduler can then know beforehand that the step is large.
- **Sizes are measured on the public binary encoding,** with a constant for small binds and removals. The size in a block was at hand, but it depends on the other actions of the block, and so on spilling.
- **One ledger call for each step.** The prototype batched steps into one call. Not built: each step has its own clock and must be given its own conditions, and under
  normal load an entry is one step anyway. The cost is that one hot cluster never reaches the 8,192 actions at which the ledger's shards run in parallel. `check` sets larger steps.

One node on 4 threads of a shared machine held 1,800 republishes of a 0.9 MB pool behind a gap and then drained them in 7 s, with a peak of 482 MiB resident (one run).

## Blocks that are older or newer than the file

Files are written one at a time, and one cluster can be loaded again on the live store. So a file must stay valid with any later state of the store.

| Option | Outcome |
|---|---|
| Copy a cluster's blocks into its file | Not built. A 30-minute gap is 88 MiB, and would be written again with every file. |
| One store for each cluster | Not built. A Pebble database for each of 4,000 clusters costs far more than their ledgers. |
| Write-once blocks in one store, deleted after a newer file is durable | Chosen. It also keeps 0.1.0's keys and values, so the upgrade rewrites none. |

Two things were mutable and moved into the file: which parts have arrived (a bitmap), and the digests of late arrivals. The latter are capped at 65,536; further ones go to the
verdict store, as arrivals older than the digests always did.

A deleted and recreated cluster reuses its versions, and a copy from a peer has other spill boundaries. Either would overwrite blocks of the durable file, so each starts a new key space.

## What the property test found

`TestNodesAgreeThroughCrashesAndReloads` runs two nodes that evaluate, publish, checkpoint, crash, reload and repair at random, against a reference that never restarts.
It compares every step byte for byte, and ends by checking that each action has one verdict after two timeouts and that no block has leaked. It found:

1. A cluster with no file yet started again on the live store, and leaked what the abandoned run had spilled.
2. The fix deleted all blocks at step 0. A copy from a peer that was still at step 0 then destroyed the blocks of the node's own durable file.
3. A repair looked for the first key space without blocks, and found that of a durable file which happened to have none.
4. A step took the ledger over its limit, which made a waiting snapshot applicable, but nothing advanced the chain again. The next timeout found that work instead of the gap, and
   was used up. The first guess, that another epoch had ended the pause, was a real case too, but not this one. Now any change of the pause schedules the chain.

7,500 further cases passed after that. Its default 100 cases catch 8 of 9 mutants, such as deleting garbage at once or reusing a key space. The ninth, a clock that is not stored, has a test of its own.

## Two timeouts

The manual promised a verdict within two gap timeouts, but a snapshot ended the loss of a gap. With a gap before each of several waiting snapshots, each needed its own timeout.
The loss now lasts until the chain reaches the highest version known at the timeout. That was already the rule when missing actions arrived.

A later epoch could still need a third timeout, which the property test found once in some thousand cases. The timeout of the earlier epoch took the shared ledger over its limit. That made a waiting
snapshot of the later epoch applicable, its end moved, and its timer started again. Raising the limit did the same. The first response weakened the test and the manual. Counting the earlier epoch's timeout
for both would have declared gaps lost too early. Now a result says how far the end has moved through input that does not name the epoch, and the timer and the timeout both ignore that distance.
After that, 39,000 cases of this test with fresh seeds passed, and 3,000 of every other property test.

## Epochs

In 0.1.0 each epoch had a ledger, for good: 60 epochs of 150,000 pods kept 1.9 GiB, and a new epoch's snapshot lost the frozen charges and resolved incidents.
Copying charges into a new ledger was the plan. Passing on the ledger itself is simpler and gives more: the new epoch's snapshot is an ordinary later snapshot, so charges, conditions and
"alert only on what is new" need no code. The price is that an earlier epoch's stragglers get `unchecked`. They are commits of a history that a restore has abandoned.
The same 60 epochs now peak at 708 MiB on one node (one run).

## A ledger over its limit

Giving its actions `unchecked` at once would make raising the limit useless without a snapshot. They wait instead, and the gap timer bounds the wait, so the limit needed no timer of its own.

## The export that disagreed

An export's actions were put through a chain again, with a timeout declared for each cut. In the failing case the cell had evaluated a snapshot at version 40 after a lost gap, and
then version 41, whose `prev_version` was 0. The second chain saw both at once, before its timeout, took 41 as linked and skipped 40. An export already lists the actions in the order of
their evaluation, so they now go straight to the ledger.

## Missing blocks

A version map found a block by searching for the next key, so an absent block read as no entries: a violating window was `clear`. Listing all keys in the state would take about 8 million
entries at the default retention. Each block now states its predecessor's key instead, for about 8 bytes in 1,024 entries.
