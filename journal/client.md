# The client: batching, hedging and following the feed

No alert may be later than 1.5 s when one node fails. An election takes 300 to 600 ms of that. A killed node resets its
connections, but a paused or cut-off node just stays silent, and one batch that waits there is a gap that holds up its whole
cluster.

## What each defense gains

`BenchmarkFailover` sends 100 violations a second in an open loop and fails the node that the follower reads from.

Six runs each, with the cell and the client on 8 vCPUs of an AMD EPYC machine, before the hedge budget below:

| Fault and client | Latest alert |
|---|---|
| Kill | 326 to 349 ms |
| Pause | 311 to 351 ms |
| Pause, no hedging: a batch waits for its 5 s timeout | 5,028 to 5,032 ms |
| Pause, a feed timeout of 3 s instead of 300 ms | 3,013 to 3,018 ms |

Sending every batch to two nodes would need no detection, but doubles the log. A short timeout instead of a hedge would
abandon requests that an election is about to complete.

## The hedge storm

The first version hedged any batch after 150 ms, again every 150 ms, and avoided a node as soon as it had been hedged. It
passed the benchmark above, which has few requests in flight. The fault suite, with 60 sources and TLS on separate 4-core
machines, then saw alerts 1.9 to 7.7 s late with one node down, although the elections took 0.4 s. The wrong assumption was
that a slow request means a slow node. During an election every request is slow, so each went to every node, every node was
avoided, and each cancelled attempt cost a connection and a TLS handshake.

Now a client hedges at most 50 batches a second. A node is avoided only when it fails or a hedge is twice as fast, and
batches leave an avoided node without limit. The budgeted hedges thus act as probes. A fixed number of concurrent hedges was
rejected, because batches behind one stalled tenant log would hold all of them.

On loopback the storm did not reproduce. With TLS and 30,000 actions/s, three alternating runs of six faults each (AMD EPYC,
32 vCPUs, otherwise idle) gave these latest alerts:

| Version | Pause of one node of five | Partition of one node of three |
|---|---|---|
| Unlimited hedges | 403, 526, 437 ms | 709, 601, 530 ms |
| Hedge budget | 417, 398, 394 ms | 616, 550, 566 ms |

That shows that the budget costs no latency. It does not show that the storm caused the delays on separate machines.

## Following the feed

A node that has lost quorum still answers, and its status takes a second to say so. Keep-alives therefore mean "up to date",
not "alive": a node stops them after 300 ms without proof from the control log. During an election all nodes are silent, so a
follower that tried one node after another could be waiting on the paused one when the cell recovers. It opens the feed on all
and keeps the first that sends a byte.

Keep-alives have their own goroutine. From the scanning loop, a long filtered scan would look like a dead node and be restarted
for ever. `newest=N` is resolved once, before following, because repeating it after a failover could skip alerts.

## Batching

A small limit on requests in flight would let one stalled tenant log block every cluster of a sender. A fixed 2 ms interval
without a limit would open 1,000 connections in a 2 s stall. The interval grows with the number of batches in flight, which by
calculation gives about 125 requests and a 30 ms interval after 2 s.

Heartbeats travel in requests of their own with a 1 s deadline. Inside a batch, one could be delivered after a long outage and
make a lagging cluster read `current`.

## Compression

Bytes for each action of the simulated fleet:

| Actions in a batch | Binary | Binary with zstd | JSON | JSON with zstd |
|---|---|---|---|---|
| 5 | 160 | 102 | 289 | 109 |
| 60 | 160 | 68 | 289 | 64 |
| 2,000 | 160 | 54 | 289 | 53 |

The reference fleet's batches have about five actions and need 5 MB/s in all, so compressing them saves little.

`BenchmarkSender` with one producer goroutine gives 2.5 to 2.9M actions/s in binary and 0.7 to 0.9M in JSON. Compression was
expected to lower that and raised it to 3.1 to 4.0M; it runs on the requests' goroutines, and that benchmark's actions are
nearly identical.

## Hedging against packet loss

With 0.1% loss, 10 to 12 requests a second took 100 to 190 ms, and none did without loss. A request is alone on its connection,
so only TCP's 200 ms timeout or the hedge at 150 ms recovered it, and its cluster's chain waited meanwhile. Small batches are now
hedged after 40 ms. A node used to be avoided after one lost hedge, which at this rate would leave every node avoided, so it
now takes two in a row. [The runs on separate machines](studies/separate-machine-faults.md) have the figures.

## Untrusted certificates

A certificate error was retried like any connection error, so `plimsoll send` without `--tls-ca` never ended. Failing at the first one would let one misconfigured node stop
every client, and a late rotation would discard what a `Sender` holds. A call now fails only if no node has ever replied, all have failed, and most failed on their certificates.
