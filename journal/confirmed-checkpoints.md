# Checkpoints hold only steps that a majority has verified

## Problem

The simulation makes one node miss an alert in every fifth seed. In 7 of 10,008 seeds the cell did not recover: the wrong verdict read `clear` for good, or the cluster stayed `disputed`.
A file entered a checkpoint once its digest equalled the published one. For the node that had published the wrong result, that is a comparison with itself.

| Seeds | Trace |
|---|---|
| 4400 | n3 found the mismatch. n2 copied the checkpoint of n1, the wrong node, and voted with it. n3 was outvoted, and copied it too. |
| 4480, 5630 | A node found the mismatch, and then lost its memory of it: it copied a checkpoint because it lagged, or lost its disk. |
| 6320, 9360 | No node ever logged a mismatch. Each peer skipped the wrong step by copying a checkpoint. |
| 1830, 3405 | Four members: the wrong node and its copy against two. Reloading did not help, since the files held the wrong state. |

The first guess, that a copy's *vote* is the fault, explains three of the seven.

## Options

| Option | Outcome |
|---|---|
| A copied state abstains | Does nothing when no peer evaluates the step (four seeds). After a few catch-ups every node is a copy. |
| Offer peers only confirmed checkpoints, and keep local ones as before | Needs a second line of checkpoints with its logs. A wrong node still stores its error, and needs a full download. |
| **A file needs a majority's verification** | Chosen. A copy replays everything that a majority has not verified, so its vote is its own. A wrong node repairs itself from its file. |

A writer names the clusters that it waits for in its periodic report, and the peers answer with their verified steps. An idle cell sends nothing more. A checkpoint takes up to two ticks (200 ms) longer.
A move copies a state too, so a fenced cluster is read under the same condition.

## What the rule would have broken

With one of three nodes down, the only peer that can confirm may be the one that needs the checkpoint.

| Case | Fix |
|---|---|
| The peer has truncated its log beyond the writer's files, so no checkpoint continues into it. | The checkpoint carries the entries up to the indexes that the peer has requested. |
| The cell has no quorum until the peer is back, and the writer waits 3 s for it. | A requested checkpoint waits only while a majority is serving. |
| The peer lags, sees more input in the writer's checkpoint, and copies files that are older than its own state. | It copies for speed only if the files have more steps in all. |
| The peer lags by more than the timeout, so the writer never truncates. | Each further confirmed step postpones the deadline. A lagging node used to verify only once for each length of its lag, and now keeps up to 64 published positions to compare on its way. |
| The writer has no older file: it has just migrated, or its checkpoint is damaged. | After the wait, its own verification counts. It is the only state there is. |

## What remains

Digests cover results, not memory. An error in a ledger that changes no result passes the majority's verification. Alone, such a node is outvoted when the error shows, and copies a peer
(`TestNodeWithALatentErrorCopiesAPeersState`). If a peer has copied it first, the two win. Recording who copied whom does not help: one original and its copy against a third node
looks the same whichever side is wrong. Only a canonical digest of the whole ledger at agreed steps would find the error before the copy. It was not built.
