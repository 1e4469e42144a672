# Storing verdicts and alerts

## Problem

30,000 actions/s are 2.6 billion verdicts a day, in at most 2 bytes each. Kubernetes versions are sparse (the recorded scheduler trace has 11,969 actions in 63,862 versions), so
"safe ranges" do not say which versions were actions. The store must also be checkpointed at an exact log position without stopping, and survive a full disk.

## Layout

Verdicts are lists of version differences, 1,024 or more to a key. Violations, unchecked actions, faults and lost windows are separate lists, so a window query is four seeks whatever its width. Entropy coding would
roughly halve the one byte an action; it was left out because retention has to count sizes that are equal on all nodes and library versions.

Alerts are compressed 64 at a time, with one 64-bit bitmap for each filter value in a block. Index keys start with a partition number, not with the value. That costs a query one seek for each 16,384 alerts,
and lets retention delete one key range instead of reading every expired alert to find its keys.

With 100 million actions and a million alerts, verdicts take 1.12 bytes an action and a window query 30 to 45 µs. The block size is a trade-off: a filter that matches one alert in each of several hundred blocks
decompresses them all, and takes 65 to 86 ms. [The record of earlier builds](studies/earlier-figures.md) has the other queries.

## Pebble without a log

Pebble checkpoints only its newest state. Two ways to get an exact position were weighed. Letting later writes into the checkpoint and trimming them on restore needs a rule for every table, and a restored backup has a
different future. So between the freeze and the end of the flush, writes go to an indexed batch and reads go through it.

On a disk error Pebble 2.1 exits the process if it was writing its manifest, and retries a flush for ever while writers block. The live database is scratch, so a file system wrapper records the first error and reports
success to Pebble, and every call returns the recorded error. A test fails the disk at each operation in turn. My guess that only the live directory needed this was wrong: that test
hit a panic when Pebble synced the checkpoint's directory.

The whole-cell simulation uses a B-tree behind the same interface, because Pebble's background goroutines would touch the simulated disk in an order that no seed fixes. Opening, checkpointing and closing take 0.17 ms with it,
and 3.1 ms with Pebble on an in-memory file system (one run on a busy machine).

## Retention and clocks

Expiring by committed wall time lets one leader with a clock set to next year erase all alerts on every node. Age therefore adds up the differences between committed times, each capped at an hour. Data can stay
too long after an idle period, but a jump removes it at most an hour early.

A query holds no lock while it reads, so retention can delete a block of violations under it, and those actions would read as safe. Each query therefore checks the expired version after it has read.

## Thirty days that lasted three

The default was 30 days or 8 GiB, and at a byte an action the size came first: after 3 days at the reference load, and 8 hours at ten times that. Thirty days of the
latter would be 780 GB. But a window query never reads the evaluated versions, only the exceptions to "safe".

| Option | Outcome |
|---|---|
| Raise the size limit | 78 GB for each node at the reference load |
| Entropy coding | Half of that |
| A second size setting for windows | `verdict_bytes` would no longer bound the verdicts |
| **A segment that the size limit removes keeps its exceptions until the age limit, within half of the same size limit** | Chosen |

Two things followed. An arrival in a range whose list has expired may be a skipped version (below), so it is now recorded, and its windows read `unchecked`.
And the replay of 0.1.0's results must expire as that release did: each node replays from another checkpoint, so the new rule would have left each with other windows.

## Arrivals in the expired range

Retention removed verdicts by version, and the store ignored an arrival at or below the expired version. So an action of a lost window that
came late enough was acknowledged and got no verdict. The test for it showed two more cases: a late verdict just above the expired version
lasted only until the next expiry step, and one that the evaluator gave below it was stored but could not be read.

| Option | Outcome |
|---|---|
| `unchecked` for every such arrival | A duplicate of an expired `violation` would change its verdict. |
| Refuse the request | Sending a recording twice would fail and stop a `Sender`. Expiry can also pass the version between the acknowledgement and the result. |
| Keep every evaluated version | One byte an action without bound |
| **Keep the bounds of lost windows, and expire late verdicts in their order of arrival** | Chosen. In a lost window `unchecked` is the only possible verdict, so giving it again changes nothing. |

Outside a lost window, the chain proves that an arrival is a duplicate unless its source contradicts its own `prev_version`. That fault is not noticed after expiry,
and no bounded state could notice it. The chains 10, 15, 20 and 10, 20 leave the same state, and `15` with `prev_version` 10 is a retry for one and a
contradiction for the other. Telling them apart is a membership test on an arbitrary set of versions, which takes at least a bit for each action, for ever.
A filter of fixed size saturates, and then answers "retry" as the store does now.

So the answer has to be "expired". The test for that found one reply that was not: `/v1/verdicts` with `from` 0 or 1 and an expired `to` gave 200 and no line,
which for version 1 reads as "no verdict yet". It now gives 410.
