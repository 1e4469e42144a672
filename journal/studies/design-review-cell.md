# Design review of the cell

The node, pipeline, replication, evaluator and storage packages were compared with the [architecture](../../docs/internals/architecture.md) by a model that wrote none of them.
The whole-cell simulation uses in-memory stores, one goroutine and virtual time, so the review looked at what that hides: Pebble, real concurrency,
the cost of queries, and limits. Figures are from single runs on a shared 32-vCPU AMD EPYC.

## Bugs

None loses an acknowledged action or changes a verdict. They delay alerts, stall the cell or exceed a bound.

| Bug | Evidence | Fix |
|---|---|---|
| Queries for findings stopped evaluation. Each scanned every ledger on the evaluation worker, and all of them queued ahead of the next cut. | Reference fleet on one node, 200 ms jitter, 64 queries at once (the server's limit): 7 s without evaluation, 48 of 384 alerts later than 3 s, and 429 replies. | One query on the worker at a time, and one cluster for each. All 344 alerts took under 1 s; the 64 queries took 10.8 s instead of 7.0 s. The two changes were measured only together. |
| Nothing bounded the number of clusters. | A cluster with one action takes 28 kB of heap on every node, permanently. One 32 MiB request can name over 500,000, and a restart replays it. | `--max-clusters`, default 4,096, checked before acknowledgement. |
| Filling a gap freed no disk space. Pebble compacts single deletions only when later writes arrive, and a node below its reserve refuses those. | 98 MB written and deleted again: four successive checkpoints all held 107 MB, of which 8 MB were live. | A checkpoint first compacts each key range of 4 MiB or more in which most entries were deleted. On a real node, draining 3 million actions now shrinks the store from 153 to 12 MB, in checkpoints of 0.2 to 0.5 s. |
| A node that refused everything never replaced its checkpoint, which kept expired tables linked. Lowering the retention could not end the refusal. | After a range deletion the first checkpoint held 99 MB and the second 15 MB. An idle node never wrote the second. | Near the reserve, a checkpoint is due even without new entries. |
| A command that cannot be applied stopped every node for good. | Proposed directly in a test. No input through the API is known to cause it, but any setting that does not round-trip through JSON would. | The proposer first applies the entry to an empty state. |
| `--history-size` ignored tables that only an older checkpoint still held. | A test with one replaced table | They count. |
| Spilled blocks were limited to 1 MiB after compression. | 8 compressible actions gave one block of 4 MB; 256 can approach the decoder's limit of 1 GiB. | The limit applies before compression. |
| An export answered 500 when a peer's checkpoint replaced its files. | Once in 131 exports in the run below. It has no test. | 503 |

## Suspicions that were wrong

- **Data races.** Two cells of three processes, built with `-race`, ran for 70 s at 1,500 actions/s with a checkpoint every second, pauses, kills, a wiped disk
  (17 checkpoint downloads), and continuous queries, backups and exports. One had a retention of 20 KiB of verdicts. There was no race, and the nodes of each cell gave identical
  answers. The cell with the default retention matched the simulator's ground truth.
- **The digest history takes 9 bytes an action.** After 3.1 million actions it took 5.1. The earlier figure was probably deleted spill blocks, the third bug above; that run was not repeated.
- **One tiny table for each checkpoint accumulates.** Over 2,000 checkpoints of one small block each, Pebble merged them at about 500 files.
- **A stalled export pins the log.** The server disconnects such a client after 30 s.

## Left as it is

- A retired epoch keeps its ledger, because actions that its chain can reach must still be evaluated. It counts towards `--max-clusters`, and nothing deletes a cluster.
- An arrival in the expired range gets no verdict. It cannot be told from a duplicate, and windows there already read `unchecked`. [Fixed later](../verdict-store.md#arrivals-in-the-expired-range).
- Each node applies `--max-clusters` to its own requests, so simultaneous requests can reach it once for each node. An exact limit would have to drop acknowledged actions.
- A scan for findings still delays evaluation by the time for one cluster, which grows with its size. All 60 reference clusters take 110 to 220 ms.
- Deletions are remembered only until the next checkpoint, so a gap that drains by less than 4 MiB between checkpoints is left to Pebble.

## Design changes

| Found | Change |
|---|---|
| Four loops that append varints | `codec.AppendUints` |
| Three tests for a snapshot | `Action.IsSnapshot` |
| A checkpoint's files were synced up to three times | Once, at installation |
| General file helpers in `checkpoint`, and a constructor that only tests used | Moved to `platform`; removed |
| Nothing enforced the direction of imports | `test/architecture`, which found no violation |

The log, the manifest, the restart proof and the peer frames each have their own checksummed header. They were not merged: the log needs checksums seeded with the
offset to find a torn tail, the proof needs one seeded with the boot ID, and the other two are a few lines each.

## Padded log segments

Small frames overwrite zeros instead of extending the file. That is as durable as appending:

- No frame is overwritten with other bytes, because a segment is never reused, also not after a restart or a failed write.
- A frame is written only after its predecessor is synced, so only the last can be torn. Its missing sectors read as zeros and fail a checksum.
- The sector that a frame shares with its predecessor is rewritten, as in an append. Both assume that an interrupted write leaves a sector old or new.

The simulation had covered none of this: its segments were too small to be padded, and its disk tore only appends. Segments of every size are now padded (the default
is unchanged), and a power cut keeps any subset of the overwritten sectors.
With that, 1,000 seeds of whole cells and 1,000 of the replication layer pass. Without the check for a torn last frame, the crash test of padded segments fails within 40 cases.
