# Backlogs, a hot cluster and `check` on the cluster state machines

## Problem

The [new core](cluster-state-machines.md) checked the reference backlog at 1.10M actions/s against 1.23M for release 0.1.0, and one hot cluster at 534,000 against 706,000 to 841,000
([the first attempts](latency.md#a-cluster-that-is-behind)). The target is 2M/s, sustained, with a p99 under 1 s.

## Method

Three nodes and a generator, each a VM with 8 vCPUs of a shared AMD EPYC host, with TLS and tokens. **The hosts were busy:** steal time was 0 to 34%, and 0.1.0 itself checked the same hot cluster at
564,000 to 1,011,000 actions/s within 40 minutes. The steps below replayed one recorded load, 12M actions of the reference fleet or 4M of `hot-cluster`, through the Go client. They waited for every verdict
and compared only the number of alerts. **Each is one or two runs, so a difference below a tenth means nothing.** The [final comparison](#against-010) uses `bench`, which verifies everything.

## Roofline

A node gets 6.3 of its 8 cores: the tunnel, the kernel's network stack and idle gaps take the rest. 2M/s thus needs 3.15 µs an action. From a profile at 1.7M/s:

| Stage | µs for each action of the cell | |
|---|---|---|
| Ledger: router; tenant ledgers and counter owners; the rest | 0.75; 0.78; 0.12 | Bound by memory latency |
| Ingest: TLS and HTTP, decompression, parsing, encoding | 0.5 to 0.8 | Each node takes a third, at about 2.1 µs |
| Decoding; digest and growth estimate | 0.42; 0.22 | Twice their benchmarks, which have a core to themselves |
| Chain and its history | 0.16 | |
| Raft messages and the log | 0.2 | |
| Garbage collection; publication; scheduler | 0.1; 0.05; 0.1 | |
| **Sum** | **3.6** | **1.75M/s** |

No function has more than 4%. The generator's network allows 5M/s with compression, and the disk 2.8M/s or more.

One cluster is bound by its serial work instead: the router, the chain and the end of each ledger batch.

## Changes, in order

Thousands of actions/s. Each build has the changes above it, and those that the ledger and the client made meanwhile.

| Change | Evidence | Reference | Hot cluster |
|---|---|---|---|
| None | | Not finished in 15 s | 438, 482 |
| Decoded blocks are reused, and a batch is released as soon as the chain has passed it. Digests and sizes are computed while decoding. | Decoded actions were the largest allocation, and steady reordering always ended in a spill | Not finished in 14 s | 431, 464 |
| A bulk batch is not hedged while its node acknowledges others. Admission sorts a cluster's batches. | The nodes acknowledged 9.7M actions for 5.6M | 1,080, 1,331 | 549, 540 |
| The [ledger outside the Go heap](off-heap-ledger.md) | | 1,321 | |
| Bulk batches go to the least loaded node | By the hash of their cluster, one node parsed 55% | 1,516 | |
| The dominant cluster has a pool and three cores of its own. Large bodies are encoded three at a time. | It was runnable but not running for 40% of the time, and ended the backlog alone for 3 s | 1,696, 1,688, 1,660 | 562, 606 |
| The chain reads no action. An input is evaluated before the next is decoded. One UUID codec. | Cache misses in the serial part | 1,414, with 7% of steal time on two nodes | 574 |
| Admission reopens at 200 ms of remaining work | A trace had the cluster idle for 12 to 40% of the time | 1,488 | 587, 668 |
| Up to 24 MiB uncommitted. Only a lag of a second moves the leadership. | 8 MiB for each commit of 40 ms is 700,000/s. The leadership moved five times in one run. | 1,519 | 604, 567, 683 |
| A backlog is bounded by 300 ms of work | Bursts closed admission for 0.5 s, and refused requests went to other nodes, out of order | 1,527 | 721, 755 |
| Release 0.1.0, in between | | 1,124, 1,087 | 633, 564, 859, 1,011, 960 |

After the last step a trace had the hot cluster's task busy all the time, and no refusals. The last four steps gained nothing for the reference backlog that these runs can show. But a paced load of 1.6M/s went from
sending up to 610 ms late to at most 32 ms.

A node allocated 3.3 to 5.3 GB for 13.6M actions, initial state included, where 0.1.0 allocated 8.0 to 8.3. That is 250 to 390 bytes an action, not the zero that was the aim. It is mostly free of pointers now:
Raft's frames, messages and copies, the copy of each block, and lists of versions. Collection takes 2% of the CPU time. **At the reference load it is still 1,200 bytes an action on a follower and 2,500 on the leader,**
because a batch of three actions pays for a task, an outcome, a result and a request. With a Go heap of 0.5 GB at ten times the fleet, that was left alone.

## What failed

| Attempt | Result |
|---|---|
| The first guess, that decoding and its garbage were the regression | Reuse alone changed nothing. Flow control was the cause: duplicates, refusals and idle gaps. |
| Bulk batches to all nodes in turn | 1,381 against 1,321 for the reference, and the hot cluster did not finish: three queues reorder it. |
| No parallel shards on a saturated node | 1,508 against 1,660 |
| 8, 6 or 2 ledger shards for the hot cluster | 613 and 649 against 574 and 668; 734 against 721 and 755; not finished |
| Profile-guided optimization | 1,428 against 1,516 in one pair, and [2% earlier](action-encodings.md). It compiles every dependency a second time, 9 minutes of CPU time. Not kept. |
| Huffman coding instead of Zstandard for blocks of 16 to 160 actions | 1.4 to 2.3 bytes an action more, for a gain within the noise |

Not built: **blocks as the request format.** It would save a node about 0.5 µs, which is the distance to 2M/s, but only by moving that work to the sources, and it would make a stored format a public one.
The block codec also stays in package `action`, since it is driven by the same unexported schema as the other encodings.

## `plimsoll check`

Seconds for 10.6M actions on 8 vCPUs, alternately with 0.1.0, which took 4.5 to 5.7:

| Build | Seconds | |
|---|---|---|
| The new core | 5.9 to 6.4 | |
| With `GOGC=300`, `GOGC=600` or the server's tuner | 5.9 to 6.6 | The guess was that a Go heap without ledgers is collected too often. |
| The parser's goroutine groups the actions by cluster and describes them | 5.0 to 6.1 | Each worker had read every action twice before the ledger prefetched it, for 0.4 µs. |
| The same with inputs of 32,768 actions | 5.4 | Not kept |
| Lines and their actions are reused | 5.4 to 5.7, against 4.7 to 6.2 | Less CPU time than 0.1.0, but only 6.2 cores were busy. The tuner then gained nothing, and was removed again. |
| **16 inputs may wait instead of 4** | 5.0, 5.6, against 5.2, 5.6 | |
| Parallel shards from 1,024 actions | 5.4 to 6.1 | Not kept |

## Against 0.1.0

Four other VMs, on quieter hosts. Each release had its own `bench`, the runs alternated, and every verdict and alert was verified. The hosts became faster during the series, so compare by position.

| | 0.1.0 | Now |
|---|---|---|
| `--backlog 8000000 --compress`, thousands of actions/s | 1,354, 1,665, 1,709 | **988, 1,169, 1,568** |
| CPU time of the three nodes for an action, µs | 11.6, 9.6, 9.5 | 11.0, 10.2, 9.1 |
| Largest peak memory, MiB | 1,695 to 1,729 | 1,464 to 1,556 |
| `--preset hot-cluster --backlog 3000000 --compress` | 960, 1,023, 894 | **780, 735, 690** |
| 1.5M/s offered for 10 s: checked | 1,347, 1,461, 1,137 | 1,370, 1,399, 1,434 |
| The same: p99, s | 1.52, 0.34, 3.48 | 1.04, 1.76, 0.29 |
| Log bytes an action in those loads | 36 to 39 | 36 to 39 |
| Log bytes an action [at the reference load](latency.md) | 58 to 59 | **71** |

**Neither backlog has caught up with 0.1.0, and the lead that the steps above had shown did not repeat.** 2M/s was not offered, since 1.5M/s was already at the limit.

- **Reference.** The CPU time is about the same, without what one follower had yet to do, but it is no longer spread evenly. The leader used 5 to 6 cores at its busiest, and one follower 3 to 4, with about 40% of its time idle. When the last verdict was visible,
  that follower lacked a tenth to a third of the log in five of six runs. Its disk wrote 700 MB/s, but one TCP connection from the leader carried 35 MiB/s to it, against 84 to the other follower, in one test of 2 s.
  35 MiB/s is the log of 1.0M actions/s. 0.1.0 spread its leaders, so that each link carried a third. [One leader](latency.md) was chosen for latency. The link is the likely cause, but no run on other links or with
  spread leaders confirms it. Spreading the data logs' leaders under a heavy load is the next thing to try. The CPU roofline of 1.75M/s comes after that.
- **Hot cluster.** Its task is busy all the time. In profiles the router took 0.78 µs an action against 0.60 in 0.1.0, and the end of a ledger batch and the chain add 0.24 µs in series: a roofline of 980,000/s on those hosts.
- **Log bytes:** [the causes](log-size.md).

On 8 vCPUs of one idle machine, alternately, three times:

| | 0.1.0 | Now |
|---|---|---|
| `plimsoll check` of 10.6M actions, six runs, s | 3.75 to 4.24, median 4.02 | 3.64 to 4.51, median 3.93 |
| One follower of the feed: p50; p99, ms | 6.2 to 6.7; 8.4 to 8.9 | 2.7 to 3.2; 4.0 to 4.4 |
| 1,000 followers: p50; p99, ms | 17 to 20; 34 to 35 | 11 to 12; **47 to 48** |
| The same: cores of the cell | 2.0 to 2.2 | **3.2** |
| `Sender`, millions of actions/s: binary; JSON lines | 4.1 to 4.4; 1.3 to 1.6 | **3.4 to 4.1**; 1.4 to 1.6 |

The regressions in this table were not profiled. The failover and closed-loop benchmarks of `make bench-api` were not run.

## Against 3M actions/s

`bench --seed 1 --cpu-sets 0-7,8-15,16-23 --backlog 8000000 --compress` on a quiet 32-core machine checked 1.84M, 2.06M and 2.08M actions/s, all verified. The target of 3M is **missed**, and nothing was changed for it.

Each node took 2.95 to 3.45 µs an action, and used 6.1 to 6.4 of its 8 cores. So **even with every core busy, the limit is 2.3M to 2.7M/s**. At the present utilization, 3M/s needs 2.1 µs, or 30% less.
Another machine had 2.41M/s at 2.5 to 2.7 µs, with this profile of its leader:

| Part | µs an action |
|---|---|
| Ledger: the router 0.63, counter owners 0.37, tenant ledgers 0.24 | 1.28 |
| Reading, decompressing, parsing and encoding a third of the requests | 0.46 |
| Decoding blocks, with digests and growth estimates | 0.44 |
| Raft, the log, the publisher, the chain and the runtime | 0.50 |

No function of the product has more than 2.5% by itself. Blocks as the request format would save at most the second row, and evaluating them without decoding the third. Only both together, at their upper bounds, reach 30%.
Each changes a public or stored format, so neither was built.
