# From the socket to the ledger

**Problem.** At top load a node spent 4.6 µs of CPU on an action, and 2M actions/s need about 3 ([throughput](throughput.md)). Parsing, block codecs, digests and
their garbage were 2 µs of that. At the reference load a block has about 50 actions, and the log took 59.5 to 63 bytes an action against a target of 60.
The aims were 1 µs and 54 bytes. **The result is 1.3 µs, and 55 bytes** at the batch interval of that time, 20 ms. At 12 ms it is 57 to 58 bytes.

## In a cell

Three nodes with 8 vCPUs each on one otherwise idle AMD EPYC machine, at `bench --rate 1000000 --duration 8s --pregenerate 8s --batch-interval 50ms --compress`.
The figures are µs of one node for each action of the cell, from 5 s profiles of three alternating runs. Every verdict was checked.

| Stage | Before | After changes 1 to 6 (a separate series) | After all |
|---|---|---|---|
| HTTP, decompression, parsing | 0.61, 0.55, 0.61 | not separated | 0.46, 0.41, 0.38 |
| Of that, parsing | 0.41, 0.35, 0.43 | 0.19, 0.15, 0.19 | 0.19, 0.18, 0.14 |
| Block encoding | 0.39, 0.41, 0.44 | 0.43, 0.50, 0.49 | 0.20, 0.23, 0.21 |
| Block decoding | 0.46, 0.47, 0.47 | 0.42, 0.41, 0.45 | 0.44, 0.43, 0.40 |
| Digests | 0.30, 0.27, 0.31 | 0.11, 0.12, 0.10 | 0.12, 0.10, 0.11 |
| Garbage collector's workers | 0.17, 0.19, 0.19 | 0.12, 0.13, 0.16 | 0.10, 0.13, 0.13 |
| **Sum** | **1.93, 1.89, 2.02** | | **1.32, 1.30, 1.23** |

The whole node went from 4.6 to 5.1 µs down to 4.1 to 4.3, with changes to the ledger and the evaluator included. That is less than the stages gained:
the Go scheduler, for one, rose from 0.11 to 0.20 µs.

With `--encoding json` the same cell checked 1M actions/s at 4.2 to 4.5 µs, with a p99 of 104, 77 and 1,482 ms. Before, it took 4.8 to 6.6 µs, with 6,345, 211 and 199 ms.
The host withheld CPU in the last of the new runs and in all the old ones.

## Each change

Nanoseconds an action in `go test ./action -bench .`, as the minimum and median of 12 to 24 short alternating runs. The machine was busy, and its speed drifted
by up to 1.7 times between series, so compare only within a row.

| | Change | Measure | Before | After |
|---|---|---|---|---|
| 1 | The schema has offsets and type tags instead of accessor functions | Binary parsing | 681, 878 | 391, 648 |
| | | JSON parsing | 866, 1,417 | 679, 1,248 |
| | | JSON writing | 705, 1,138 | 555, 934 |
| | | Block encoding | 611, 782 | 454, 697 |
| | | Block decoding | 492, 672 | 359, 585 |
| 2 | The digest hashes the fields, not their binary encoding | Digest | 134, 189 | 79, 106 |
| 3 | [Three streams](#the-block-format), and exact allocations | Block decoding, large blocks | 435, 487; 410 B allocated | 235, 262; 292 B |
| 4 | Names are validated by words, and a cluster once a run | Binary parsing | 486, 679 | 407, 535 |
| | | JSON parsing | 699, 1,206 | 623, 1,009 |
| 5 | JSON keys are predicted, and a time's second is parsed once | JSON parsing | 623, 1,009 | 521, 746 |
| 6 | [A large request is encoded in its handler](#encoding-in-the-handler) | Only measurable in a cell | | |
| 7 | Huffman coding alone for blocks of many small actions | Encoding 400 actions | 592, 644 | 448, 497 |
| | | Decoding them | 318, 360 | 227, 302 |
| 8 | The writer's string index has 32 KiB without pointers, not 196 KiB | Encoding 400 actions | 448, 497 | 289, 413 |
| 9 | One call and two comparisons a word for a JSON string | JSON parsing, two series | 488, 768; 446, 500 | 546, 701; 432, 530 |

Change 9 is within the noise. So may part of change 8 be: the decoder, which it does not touch, went from 227, 302 to 204, 235 in that series.

## The block format

The old block had one Zstandard frame of codes, times and text, whose single Huffman table suited none of them. Now times go with the UUIDs, uncompressed, and codes
and text are compressed apart. A string is stored relative to the previous value of its field or to the tenant, and a `prev_version` that links to the preceding action is one bit.

On 100,000 actions of the reference fleet, grouped as three nodes would at 30,000 actions/s and 20 ms, and into one cluster's blocks of up to 1,700:

| Codes, text | Bytes an action: small, large | Median ns for large blocks: encode, decode |
|---|---|---|
| The old format | 55.0, 38.1 | 1,141, 487 |
| **Zstandard, Zstandard** (small blocks and large actions) | 48.5, 34.0 | 1,141, 262 |
| Huffman, Zstandard | 49.3, 35.7 | 1,065, 249 |
| Huffman, Zstandard at its default level | 48.8, 35.5 | 1,359, 255 |
| **Huffman, Huffman** (160 small actions or more) | 50.8, 38.1 | 876, 244 |

These encoding times include cache misses on the actions. The first choice was Zstandard throughout, for its size and simplicity. In a cell it then took 0.22 µs of the
encoder's 0.47, against 0.05 for Huffman coding. The price is a log of 39 instead of 35 bytes an action at top load, where the disk is not the limit.
Spilled blocks pay too: the 5.4M repetitive actions of `BenchmarkLongGap` take 116 MiB of disk, against 89 in the old format.
Raising `minHuffmanActions` in `action/block_compress.go` restores the first choice without a format change.

A trained dictionary was not tried: it would learn the simulator's names. Nor were times rounded to microseconds, which would save about a byte but change exported actions.

## Encoding in the handler

A parsed request used to wait for admission, and was then encoded on another core. A body of 48 KiB or more now becomes blocks at once, and the next request reuses its buffer and its
parser. A waiting action holds about 40 bytes without pointers instead of about 490. Smaller requests still share blocks. The gate needs to know whether a request fills a gap, so a request keeps
its runs of linked versions.

**The guess was that encoding was slow because of cache misses, and it was wrong.** In a cell, encoding became no cheaper (the middle column above). Blocks of one request are smaller, and the
fixed costs of a block, which changes 7 and 8 then cut, are the likely reason. This change was not measured apart from 1 to 5.

## `plimsoll check`

Seconds for 10.6M actions on 8 vCPUs, in alternating runs. The builds also differ in the ledger and the evaluator.

| Build | First series | Second series |
|---|---|---|
| Before | 7.38, 7.21, 7.73 | 6.68, 6.47, 6.07 |
| With the changes above, the input copied once instead of three times, and digests right after parsing | 5.58, 5.41, 5.42 (without change 9) | 4.50, 4.67, 5.04 |
| And 8 MiB of read-ahead instead of 64 | 5.45, 5.54, 5.32 | |
| And `GOGC=200` (not kept: 3% for a larger heap) | 5.27, 5.27, 5.26 | |
| **8 MiB of read-ahead, and cuts of 8,192 actions instead of 32,768** | | 5.22, 4.57, 4.75 |

The smaller windows made no measurable difference in time. They stay because they lower system time, from 3.8 to 4.4 s down to 3.0 to 3.7.
In the first series, parsing took 1.0 to 1.2 µs an action, the ledger 1.0 to 1.2, collection 0.25, reading 0.13 and digests 0.1.

## Small requests

`BenchmarkSmallRequest` sends five actions to a server that discards them, both on one core. Starting the first attempt without a timer, one batch without a goroutine,
and a 64-byte reply buffer took it from 87 to 103 µs and 16.4 KB down to 72 to 93 µs and 11.6 KB (four alternating runs).

A node's HTTP server still takes 0.23 core at the reference load. Parsing is 0.016 of that and the whole handler 0.09. The rest is `net/http` and its system calls, spread over many functions,
so only fewer requests would lower it much. Nothing was changed there.

## What remains

- **Decoding hardly gained in a cell,** although it halved in its benchmark. There it writes 290 bytes an action to memory that is in no cache, on cores whose other thread may be busy; the cause was not isolated.
  Decompression is 0.09 µs of the 0.42.
- **Reusing decoded batches** would save at most their allocation and the collector's 0.12 µs. It was not built: the chain keeps waiting actions for many cuts, and a batch that is reused too early gives a wrong verdict.
- **Decompressing requests** takes 0.11 µs. Leave `--compress` off where the network allows.
