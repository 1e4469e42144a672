# Speed of the ledger

## Problem

The ledger was built without allocations or pointers on its hot path, and the guess was 0.5 µs an action. On the reference fleet it took 2.3 to 2.7 µs.
The profile was flat, and every hot line was a first load from some table.

## Roofline

Measured on the same 32-vCPU AMD EPYC virtual machine (3.15 GHz, 1 MiB of L2 a core, 32 MiB of shared L3), over 512 MiB:

| Random load | 4 KiB pages | Huge pages |
|---|---|---|
| Each depends on the one before | 210 to 246 ns | 135 to 151 ns |
| Independent | 16 to 18 ns | 12 to 15 ns |

Counted from the data layout, a `bind` touches about 48 cache lines at about 20 separate addresses: 10 lines of the action, 10 of counters, and the rest in indexes, rows and records.
As a chain of misses that is up to 4.5 µs. Fully overlapped it is 0.35 to 0.8 µs, plus the instructions. So this layout can't reach 0.5 µs on this hardware, and about 1 µs is its floor.

## Changes

`BenchmarkReferenceFleet` with cuts of 10,000 and one shard. The variants of a set ran at the same time on separate vCPUs and shared the L3 cache, as the threads of a busy node do.
Each row adds to the one above unless it says otherwise. Compare rows only within a set.

| Set | Change | CPU µs an action | Gain | Kept |
|---|---|---|---|---|
| 1 | Start | 2.30, 2.66, 2.73 | | |
| 1 | Prefetch windows of 128 messages, one level of pointers at a time | 1.72, 1.75, 1.86 | 34% | Yes |
| 1 | No change record for a charge that can't break a rule | 1.58, 1.68, 1.72 | 4% | Yes |
| 1 | Interned labels, and devices found by position | 1.74, 1.69, 1.77 | None here | Yes, for other loads |
| 1 | Windows of 32, against the fourth row | 1.53, 1.65, 1.70 | Within noise | No |
| 1 | Heap in huge pages, against the fourth row | 1.22, 1.45, 1.42 | 18% | A setting of the process, not of the ledger |
| 2 | Start | 1.92, 1.70, 2.00 | | |
| 2 | Prefetches issued in one tight loop | 2.05, 1.68, 2.16 | None | Yes |
| 3 | Start | 2.04, 1.80, 2.23 | | |
| 3 | Arena pages of 32 KiB, for a smaller page list | 1.99, 1.74, 2.22 | Within noise | No: four times the copying after a freeze |
| 3 | Heap in huge pages, against the start | 1.89, 1.72, 2.01 | 7% | |

An unchanged republish of 2,000 devices took 143 µs before devices were found by position and 62 to 132 µs after, both on a loaded machine, so that gain is uncertain.

## A prefetch isn't free

After the first change, prefetching one index slot still showed as 150 ns. A microbenchmark on a loaded machine showed that a prefetch that misses the TLB
overlaps only with instructions close behind it:

| Prefetch of a random line, beside about 115 ns of other work | Total ns, 4 KiB pages | Huge pages |
|---|---|---|
| One before each piece of work | 425 to 513 | 159 to 239 |
| 128 in a row, a hash's worth of instructions apart | 250 to 276 | 154 to 201 |
| 128 from a list, in a tight loop | 143 to 190 | 117 to 130 |

So the usual rolling prefetch would be the worst choice, and addresses are now collected and issued together. In the ledger that gained 14% on a hot cluster
on the loaded machine (2.18 to 1.87 µs, one run, before a small rewrite of the queueing loop) and nothing in set 2: building the lists costs about what it saves unless page walks are slow.

## What is left

About half of the time is now the prefetch passes, and no other function has more than 4%. Going further takes fewer cache lines: 64-byte counter rows instead of 88,
names stored in their rows, and actions decoded into one contiguous record. Each is worth a few percent by the line count, and none was built.
