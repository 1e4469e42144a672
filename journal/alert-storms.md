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
