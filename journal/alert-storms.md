# Alert storms

## Problem

`AlertStorm` kills nodes while one action in ten is a violation: 3,000 alerts/s of about 2 KB each. On an 8-vCPU machine for the cell and its recorder it never caught up.
The recorder's readers took about 2,000 alerts/s each, and a follower spent a third of its CPU time on decoding and publishing alerts. The publisher is one goroutine, so its time for an alert bounds the whole cell.

## Changes

`go test ./test/storm -bench . -benchtime 3x` passes the real results of that preset through each stage. µs for each alert, both builds at the same time on a loaded AMD EPYC, one run each:

| Stage | Before | After | Change |
|---|---|---|---|
| Encoding a result, on the leader's loop | 10.9 | 6.8 | `segmentio/encoding` for the documents of a result |
| Decoding it, on every node | 44.1 | 16.7 | The same. The Go client decodes the feed with it too. |
| Verdict store | 54.2 | 32.8 | A block of 64 alerts had one key for each of its hundreds of tenants and nodes. Above 64 terms it now has one for each of 64 buckets. |
| Incidents | 37.0 | 28.0 | New tenants are merged into an incident's list instead of sorting it again, and printable text is not copied |

The lines of the feed are still written by `encoding/json`, because the other library lacks `omitzero` and every node must write the same bytes.
The buckets make a query by tenant or node read one entry for each block of a partition, where it read only the blocks that had the term.

Protocol Buffers for the documents would be faster again, but need a second definition of every field of an alert. Using the node's own result instead of decoding the committed one
is wrong during an upgrade, when the wording differs and the digest does not.

The Go client follows two nodes. It decoded both copies of each alert, and passed each to the caller's goroutine by itself. With no idle core, it delivered an alert 4.4 s after the nodes had.
It now passes all buffered lines at once, and skips the second copy by its `seq` before decoding it.

The recorder decoded and encoded every alert of every feed to compute a digest. It now hashes the line as it arrived, and decodes only the fields before the evidence.
That is stricter: the feeds must agree byte for byte, with each other and with the Go client's alert encoded again.

With these changes and the ledger off the Go heap, `AlertStorm-3` passed on 8 vCPUs, with a latest alert of 242 ms. Before the client's change it still failed, and a restarted node replayed alerts only as fast as they arrived.

With TLS and webhooks on the same machine, the restarted node took 75 s to catch up, and **paged that it had no quorum**. The notifier took a stale control state for a lost quorum.
Now a follower that reaches the control log's quorum reports no outage. A leader that is behind still does, because then nobody delivers.

## Memory under a steady rate of alerts

At 120 alerts/s, `OpenGap` and `RandomFaults` grew by 28 to 45% between their first and last thirds, against a limit of 25%. Heap profiles, two minutes apart, showed:

| Growth | Cause | Change |
|---|---|---|
| 50 to 70 MB of buffers within five minutes | The incidents were then 23 MB of JSON. Each checkpoint encoded them in one buffer, copied it, and encoded that in base64 in another. | They are encoded cluster by cluster into a Zstandard stream |
| About 5 MB a minute | 810 storms never ended, and each kept up to 2,048 subjects. 93% of them had cleared. | An open incident forgets the subjects that cleared over `resolve_after` ago, which cover no further breach |
| 4 MB a minute | The log's index had 64 bytes for each retained entry | 32 bytes, without a pointer |
| 1.4 MB a minute | The ledger's cache of the holders of counters that had an alert | None. The number of counters bounds it. |

The first guess was a leak for each action. Nothing leaked: each of these has a bound, but reached it only after most of the run.

## A faulty release in half of the fleet

### Problem

`bench --preset bad-release` raises 19,000 alerts/s at 100,000 actions/s, 8,500 of them in one cluster. An alert there is a line of 4.2 KB, most of it the counter's holders and tenants, and 2.4 KB in a small cluster.
On three nodes of 8 cores, p99 was 42 s in the largest cluster, 14 s in the other affected ones and 1 s in the healthy ones, with cores idle. The serial publisher was saturated at 8,000 alerts/s, and the pacer held the largest cluster far below that.

### Roofline

A reader of the feed gets about 63 MB/s of JSON whatever a node stores, so a node that is read must render each line once. At 1 GB/s that is 3 µs an alert. Evaluating the 100,000 actions takes 0.15 cores in a backlog.
Latency without a storm is about 35 ms at p99 for this fleet, of which 25 are the pacing of 300 sources. So the limit is about 35 ms and well under one core, and no stage needs to be near saturation.

### Where to remove the repetition

| Option | Judgement |
|---|---|
| Later alerts refer to a list that an earlier alert of the condition has | Not built. Retention, the copies of a cluster, moves, archives and restores would each have to keep or expand what is referred to, and a rejected result could break a chain. |
| Each result is self-contained, with every string once and each list of tenants as a difference | **Chosen.** A result is decoded to complete alerts, so nothing after the publisher knows of it, and digests do not change. |
| The same form in the store's blocks, expanded when read | Not built. The line has to be rendered for readers anyway, and Zstandard removes the repetition within a block. It would save about 0.5 cores of background work a node, and need a second format in every reader of blocks. |

### Changes

`go test ./test/storm -bench .`, in µs for an alert of the preset `alert-storm`. The machine was lightly loaded for the first column, and busy for the second. One run each.

| Stage | Before | After | Change |
|---|---|---|---|
| Size of a result | 2,170 B | 847 B | The compact form. In the largest cluster of the release, a line of 4,223 B takes 1,071 B. |
| Encoding | 6.4 | 7.2 | No gain: hashing each string costs what writing it did. It now runs on a worker. |
| Decoding | 17.7 | 8.0 | The compact form |
| Verdict store, on the publisher | 49 | 21 | Lines are written without reflection, and full blocks are compressed and indexed on other goroutines |
| A reader's decoding | 16 | 8.2 | The Go client reads a canonical line without reflection, and falls back to the library for any other |

The tail of the feed now has a line and a string of index terms for each alert, instead of an `api.Alert` with hundreds of pointers. Filters read the terms.
In the ledger, sorting an alert's tenants took 27% of the largest cluster's evaluation, and takes 8%: the lists of two counters of one node are nearly equal, so each name is first compared with the successor of the previous one. That sort reuses its buffer, and equal lists of a batch share their memory.

The whole cell, on an otherwise idle 32-core machine with three nodes of 8 cores, for a release of 6 s. p99 in ms, with every verdict and alert verified. Each row includes those above it, and other changes of the same day.

| Build | Largest cluster | Other affected | Healthy |
|---|---|---|---|
| Compact results, and blocks off the publisher | 3,777, 3,958 | 145, 128 | 150, 118 |
| **Failed:** a shared window, and the incidents on a goroutine that each run of entries waits for (release of 12 s, with steal time) | 5,614; 3,465 with a leader kill | 1,424; 263 | 1,465; 188 |
| The incidents as a second stage on their own worker | 121; 260 with a leader kill; 1,227 while profiled, with steal time | 100; 152; 650 | 92; 181; 585 |

The first row showed that the pacer was a rate limit: 64 KiB for each 20 ms is 3.2 MB/s, and the largest cluster needs 9. I had assumed that smaller results alone would lift it.

The second row had a benchmark whose readers page-faulted, which explains part of its figures but not the largest cluster's. The stages hardly overlapped, because that cluster's entry is one large result, which the store and then the incidents applied while the other waited.
Decoding, the store and the incidents summed to about 80% of one core before any wake-up, and fair turns gave the whole deficit to the largest cluster.

Only the incident tracker trails the store. Ownership and leases stay in the first stage, since a read compares ownership before and after it reads the store.

Against release 0.2.0, alternately, with `bench --preset bad-release --seed 1 --cpu-sets 0-7,8-15,16-23 --duration 7s --release-after 2s --release-duration 4s` and the generator on 8 further cores.
The last build also lets the feed run up to 16 MiB ahead of the incidents. Each cell has p99 in ms for the largest, the other affected and the healthy clusters, and then the CPU seconds that the host withheld during that round's runs.

| Round | 0.2.0 | Now | Now, with a release of 12 s |
|---|---|---|---|
| 1 | 35,220; 15,991; 6,146 (307 s) | 12,358; 8,449; 4,457 (639 s) | 7,348; 2,819; 683 |
| 2 | 17,503; 5,572; 437 (10 s) | 906; 302; 194 (47 s) | With the leader killed: 737; 231; 189 |
| 3 | 14,540; 4,614; 601 (3 s) | 198; 139; 123 (6 s) | |

So the target of 1 s is met unless the host withholds much of the CPU time, also through a leader kill. That of 100 ms for healthy clusters was met in one run only, and never with a kill. No run of 12 s without a kill had a quiet host.

### Pacing

The old pacer bounded each cluster by itself, so 150 storms could queue 150 times 64 KiB ahead of a healthy cluster, while one large storm starved. Now a leaky bucket of each cluster's steps with alerts says whether it is in a storm,
and all storms share one window. A fixed window of 768 KiB limited throughput on a loaded machine, where a commit took 10 ms or more, so the window adds the measured bandwidth-delay product of the control log.
A test of the turns found that a served cluster could tie with one that was still waiting.

### What stands in the way

| Limit | Measurement |
|---|---|
| The incident tracker is serial | 0.7 cores at 19,000 alerts/s while profiled, so storms queue from about 27,000 alerts/s. Its time is spread over describing members, merging tenants and building breaches. Sharding it by cluster needs the cell's limits and groups to be split off. |
| Each small cluster's copies are a Zstandard frame of one or two lines | 25 µs an alert, about 0.3 cores in the background. Uncompressed frames would avoid it, but raise what the store must buffer during a checkpoint by half. |
| A follower's publisher sends no backpressure | A slower follower's own feed lags. A client that follows two nodes gets the faster one. |
| A leader kill | The healthy clusters' p99 includes the election, because they raise only 330 alerts in the run. |
| The leader uses over 5 of its 8 cores | With steal time and the profiler, it had no margin: the third row. |

### The leader killed, on a quiet machine

`bench --preset bad-release --seed 1 --cpu-sets 0-7,8-15,16-23 --duration 20s --release-after 4s --kill-after 10s`, three runs, with every verdict verified on the restarted node too.
The build had [one patch](studies/small-frames.patch) that was not kept.

| Clusters | p99, ms | Latest alert, ms | Target for p99 |
|---|---|---|---|
| The largest | 213, 232, 236 | 268, 262, 297 | 1 s |
| Other affected | 128, 128, 135 | 252, 239, 204 | |
| Healthy | 78, 69, 86 | 165, 178, 203 | 100 ms |

So the 1.3 to 2.2 s of [an earlier measurement](where-the-time-goes.md) were those of its busy host. Only the alerts of 0.4 to 0.6 s around the kill are late. The healthy clusters have 642 alerts, so their p99 is the seventh latest,
and a kill that meets a few more of them raises it above 100 ms.
Three further runs of the final build, with the preset's 30 s and `--kill-after 14s`, had 459, 229 and 236 ms in the largest cluster, and **151**, 75 and 81 in the healthy ones. The first had the most steal time, 6 s.
So the healthy clusters met their target in five runs of six.

The worst cause is the election timeout of 90 to 105 ms. **Failed:** electing at once when the leader's connections close and a new one is refused. Linux frees the memory of a killed process before it closes its sockets.
In a test on a VM of that kind, the peer saw the end after 1 ms for an empty process, 198 ms with 1 GiB, and 429 ms with 2 GiB. The leader has 1.6 GiB here, so the timeout is faster, and nothing was built.
