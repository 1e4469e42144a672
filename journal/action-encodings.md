# Action encodings

**Problem.** At 2M actions/s, an 8-core node has 4 µs for an action. Each action is parsed and re-encoded on one node, and decoded and hashed on all.
The log may take 60 bytes an action. JSON must be strict, with the field in every error. There are 20 message types and three encodings.

The figures below are those of the first design. [A later entry](ingest-speed.md) has the present block format and the faster codecs.

## One schema table

| Option | Outcome |
|---|---|
| Generated protobuf structs, and a JSON library on tagged structs | Not built. Maps and a pointer for each message mean several allocations an action, and struct decoders give neither two spellings of a name nor errors for repeated keys. |
| A function for each type and encoding | Not built: 140 functions that must agree. |
| **A table of fields, interpreted by each encoding** | Chosen. A field is declared once. A test holds the table to `action.proto` through the reference protobuf library. Bodies and lists come from slabs, so a batch of 1,000 makes under one allocation an action. |

## Size

Bytes an action, on one cluster of the reference fleet (`go test ./action -bench Encodings`):

| JSON | Binary | Block of 10 | Block of 1,000 |
|---|---|---|---|
| 276 | 148 | 62.4 | 33.4 |

A random UUID is 16 bytes that nothing compresses, and a pod with a claim names two. So the block keeps UUIDs as bytes outside the compressed stream, and the
size of the blocks, not the encoding, decides whether the log meets its target. Storing multiples of 2^20 shifted looked like 3 bytes on each bind, but gained 0.2 in a
large block, because Zstandard had found them already.

## Speed

Nanoseconds an action for decoding batches of 1,000, three alternating runs on one vCPU of a busy AMD EPYC machine. The spread within a version is up to 1.8x.

| Version | JSON | Binary | Block |
|---|---|---|---|
| `baseline`: jx's decoder | 1,300, 1,660, 2,394 | 636, 983, 1,116 | 424, 606, 619 |
| One peek for each value, predicted field order, inline one-byte varints, UUIDs eight digits at a time | 1,363, 1,446, 2,227 | 612, 841, 1,082 | 432, 588, 619 |
| The same, with JSON tokens scanned by offset | 820, 886, 943 | unchanged code | unchanged code |

- The second row was a wrong guess for JSON: `check` ran at 1.08 to 1.14M actions/s before it and 1.02 to 1.06M after. On an otherwise idle machine it
  did help blocks (531 to 622 ns before, 459 to 528 after); for the binary encoding the ranges overlap.
- The profile then showed 42% of the parse in three methods of the decoder that only move its cursor, which lives in memory. Functions that pass the offset by value gave about 1.6x.
  That is about 100 lines which a library would otherwise provide. jx still decodes escapes, words syntax errors and writes JSON. A property test checks that
  nothing which `encoding/json` refuses is accepted. `action-encodings.patch` restores the library decoder.

## Bugs that tests found

- Text after the object was accepted if it was itself truncated (`{...}{"a":`), because the decoder reports both cases as the end of input.
- A panic while a block was encoded returned the writer to its pool with a filled string cache. The next block, of any cluster, then referred to the wrong strings.
- The file reader waited for a whole 1 MiB chunk, so `tail -f | plimsoll send -` stalled.

## `plimsoll check` against 2M actions/s

Eight vCPUs give 4 µs an action if all stay busy. `check` kept 7.0 busy and took 4.2 to 4.7 µs, so it missed the target, at 1.32M to 1.55M actions/s.
Lines of the reference fleet average 310 bytes.

| Share of the profile | |
|---|---|
| Parsing, of which validation is 9 points | 41% |
| Ledger | 36% |
| Digests for conflicting duplicates | 7% |
| Garbage collection | 6% |
| Reading the file | 3% |

Tried afterwards, in alternating runs on an otherwise idle machine whose own speed drifted by 40%. None was kept.

| Change | Seconds without | Seconds with |
|---|---|---|
| `GOGC=300` (10.6M actions) | 6.90, 8.03, 6.86 | 9.03, 7.40, 7.03: page faults cost what the collector saves |
| One ledger shard (10.6M actions) | the same | 7.48, 7.54, 6.65 |
| Profile-guided optimization (7.6M actions) | 5.84, 5.71, 6.20, 5.71, 4.36 | 5.84, 5.96, 5.81, 5.36, 4.24: about 2%, for a second build of every dependency |
| A branch-free ASCII test before UTF-8 validation (7.6M actions) | the same | 6.07, 6.35, 5.81, 4.93, 4.18 |
