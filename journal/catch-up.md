# Catch-up: replay or checkpoint

## The problem

A node that missed 36 million actions has to be ready within 20 s, while p99 on the others stays under 100 ms.

## The first version missed by a factor of three

On separate 4-core machines (2 ms round trip, 0.1% loss, TLS, 41 to 45 million actions missed), the fault suite measured
64 to 70 s with the old disk and 31 to 37 s with an empty one. The guess had been about 10 s, from a replay speed of
500,000 actions/s and a checkpoint of 300 MB.

| Step | Took | Cause | Change |
|---|---|---|---|
| Read the log | 5 s | Over 2 GiB, kept for export, read serially | Parallel reads (0.76 to 0.42 s per GiB); 1.5 GiB of history |
| Load the local checkpoint | 8 to 9 s | It was thrown away right after | Wait up to 500 ms for the peers' reports, and skip it if a download is due |
| Download 540 MB | 7 to 21 s | Not established | A window of 24 MiB instead of 8, over several connections |
| Load that | 4 to 5 s | 60 ledgers in turn, after a second verification | In parallel, verified once: 2.5–3.5 s to 1.1–1.2 s in the runs below |
| Replay since that checkpoint | 15 to 27 s | It was up to a minute old, and replay ran on one core | The peer writes a fresh one, which takes 1.3 s; replay runs in parallel |

Replay was slow because it repeats the live cuts, of a few hundred actions each, and every cut ended with a barrier over
all clusters. Cuts cannot be merged, since verdicts at gaps and the digests depend on their boundaries. Now up to 64
decoded cuts form one task, and each cluster runs through them alone and still gives one result per cut.

After these changes the fault suite measured 10.8 s with the old disk (41.7 million actions missed) and 7.7 s with an empty
one (44.3 million), and 7.6 s from a power cut of the cell to the first new verdict. That was one run on one machine,
saturated by other cells, so it is not comparable with the figures above. In that run p99 on the other nodes was 280 ms,
a miss. The download's disk writes are not the cause: writing 300 MB at 200 MB/s with `sync_file_range` after each MiB
left the p99 of a small fdatasync at 7 ms, as when idle (12 to 26 ms with fdatasync after each MiB instead).

## Replay against checkpoint

`bench/catch-up.sh bin/plimsoll 30000 25`: three nodes and the reference fleet on 16 vCPUs of one AMD EPYC machine, whose
other half ran another benchmark. Old and new binaries alternated. Times are from the start of the process to `/readyz`.

| Method | Actions missed | First version | Now |
|---|---|---|---|
| Replay | 0.9 to 1.0 million | 9.8, 8.9, 6.6 s | 2.2, 2.1, 2.2 s |
| Checkpoint of 140 to 160 MB | 0.8 million | 7.8, 7.8, 6.0 s | 3.8, 3.4, 3.6 s |

Both load a checkpoint, in 1.1 s. After that, replay does about 900,000 actions/s (it was 150,000 to 240,000). A
checkpoint costs 1.3 s to write and 0.7 s to copy at 200 MiB/s ([then the default](catch-up-latency.md#causes)), whatever the lag. By extrapolation they meet at
about 2 million actions, which is the default of `--max-replay-actions`; replaying 36 million would take 40 s.

- **Replay wins** after a restart or a short partition. It also costs the peers less, and it wins for longer as the
  verdict store grows, because every download copies all of it. The threshold therefore rises with the checkpoint's size.
- **The checkpoint wins** beyond about a minute of the reference load, and is the only way once the logs are truncated.

The decision compares the node with a peer's *existing* checkpoint, not with its current position. At a million actions
a second, a node is millions behind again after any download, and would otherwise download forever.

## The stores

These runs had almost no history. Each node compacts its own databases, so no two nodes have a file in common, and a download at the default limits was the whole store.
It is now [fetched afterwards, by key](lazy-history.md), and the threshold above counts only the files that are copied first.

## A stale checkpoint, again

On an idle machine the other nodes still had a p99 of 114 and 203 ms, and the old disk took 17.1 s. A trace of every task
longer than 20 ms, merged with the times of the slow alerts and of all garbage collections, showed four causes:

| Cause | Evidence | Fix |
|---|---|---|
| Raft asked for a checkpoint before any peer's report had arrived, so the request named no recent index | The node copied a checkpoint 30 s old and replayed for 12 s on all cores. With an empty disk it copied two. | A starting node waits for a report, for up to 500 ms |
| The incidents were encoded on the publishing worker | `publish` took 78 to 110 ms at the start of each checkpoint | They are frozen there, and encoded with the checkpoint |
| A checkpoint allocated a buffer for each ledger and copied most pages | `evaluate` took 37 to 62 ms right after it, and once 357 ms during the collection that followed | The ledgers are streamed |
| The [recorder's garbage collection](fault-suite.md#mistakes-in-the-suite) | Both bursts of slow alerts coincided with one, of 1.1 s on 16 cores | It runs before the measurement |

With all four, and faster codecs and ledgers, the node was ready after 7.7 and 8.0 s, with a p99 of 78 and 86 ms. The fixes were
not timed apart.
