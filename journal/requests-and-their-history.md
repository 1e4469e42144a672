# Requests that do not name their history

**Problem.** Three requests mean different things in two histories: a cursor without a generation, a part without an upload, and a heartbeat without a time.
Refusing them would be simplest, and would stop clients of release 0.2.0.

## A cursor without a generation

| Option | Verdict |
|---|---|
| Continue `seq` far above the lost feed | It needs nothing from clients. But blocks, indexes, delivery cursors and archives all assume consecutive numbers. Not built. |
| Repeat everything since the restore | A reader that pages with `limit` would never advance. |
| Refuse for a week | A reader that returns later skips alerts as before. |
| Refuse only a `seq` above the point of a restore | Chosen. A cell that was never restored refuses nothing, and neither does an upgrade: only losses at feature version 3 count. |

`plimsoll alerts --cluster` of release 0.2.0 ends with such a cursor, with `limit=1`, to find a move. That form is answered while the reply is empty, which advances no cursor.
The drain resumed its archive in the same way, and now scans from the start.

A cell that forms from empty disks cannot know that it has a predecessor, so it must accept the cursor. The information is only in the header.

## Parts of two uploads

Part 0 of one upload and part 1 of another are a valid snapshot, so only the source can tell. Parts now have `upload`. The agent derives it from their content, so that a
successor repeats identical parts. A random ID would make each takeover during a snapshot a source fault. A source that omits the field is where it was.

## A heartbeat without a time

A delayed one has the bytes of a fresh one, but a running source sends another a second later, and delayed ones arrive together. So after 5 s of silence, those of the
first 500 ms do not count. That costs such a source one second. A heartbeat with a new version still counts at once, because scripts send their actions and a single heartbeat.
For that case the two histories stay equal.

The first version timed those 500 ms on the cluster's clock, which is the highest time so far. A seed of the simulated moves stepped the cell's time back by two hours, so that clock stood still
and no heartbeat counted again. It now uses each heartbeat's time of arrival.

Four tests of the node sent one heartbeat without a time after a silence, and now set it.

## A heartbeat that arrives after its version was skipped

The chain compared only the heartbeats that came before it passed a version. It now looks a late one up in its history of digests, which costs nothing for the usual heartbeat at the chain's end.

## A near stray version, and an operation that times out

Both are [the same input](bugs/ingest.md#a-near-stray-version-loses-the-versions-below-it-open) in [two histories](bugs/nodes.md#a-silence-that-got-503-applies-when-the-quorum-returns). The first reads as a lost window and asks for a snapshot. The second now
fails with "the outcome is unknown". The client adds that by itself, since its last error can come from another node than the one that proposed.
