# 10,000 clusters on one event loop

## The problem

`bench --preset many-clusters` sends 100,000 actions/s and 10,000 heartbeats/s to 10,000 clusters, one of 130,000 nodes. At 26cbf0a its p99 was 1.5 to 1.7 s on three 8-core nodes that
used 3.3 cores each. The event loop was busy all the time on all three, an alert visits it six times, and each visit queued for 100 to 270 ms. The target is 250 ms, also through a leader kill.

The load is about 60,000 inputs a second, of 1.7 actions each, and 25,000 results. The profile of the loop had three kinds of cost:

1. **Passes over all clusters.** The reviewer built the whole status four times a second under the mutex that the loop needs, for 30 ms each time. Each tick looked for gaps in every epoch.
   The proposer visited every waiting runner twice for each entry. A checkpoint polled every cluster each 10 ms, and named all of them in each report to its peers.
2. **Work that needs no loop:** parsing entries, merging and encoding results, decoding control entries.
3. **Cache misses.** A quiet cluster's runner is never in the cache. A lookup by name is three dependent misses, and the loop made about twenty for an input.

## Roofline

The loop must touch a runner four times for an input: dispatch, completion, acceptance and publication. With overlapped misses that is about 0.25 µs each, and the status and admission need as much again.
So 2 µs an input, or 12% of a core, is the limit of this design. The ledgers take 1.4 cores of workers, also mostly in misses, which eight cores have.
The latency floor is that of the reference load, 8 ms at the median.

## Attempts

Unless a row says otherwise it is one run of 10 s through a relay, on 6 cores a node of a machine with a load average near 60, so only large differences count. Each row includes those above it.
Every run verified all verdicts and alerts. "Loop" is the share of a core that the leader's loop took.

| Change | Loop | p50; p99, ms |
|---|---|---|
| 26cbf0a, on a quiet machine with 8 cores a node, 30 s | 100% | 1,246; 1,677 |
| A report copies what it needs and is built outside the mutex; a set of open gaps; heaps in the proposer; control entries encoded and decoded on workers; reused tasks; 300 ms between the safe results of a quiet cluster | 83% | 619; 1,015 |
| The same with the reviewer on the partial status, on the quiet machine | 100%, with the reviewer's | 145; 433 |
| Entries split and names resolved on a worker; 16 small clusters in a task; prefetched runners; steps that the loop never reads | 76% | 211; 456 |
| Due runners and finished tasks prefetched, over 20 s with checkpoints | 59% | 207; 532 |
| Retention segments of a least size | | 89; 488 |
| Shared name strings and a prefetched status, with the new admission | 48% | 88; 370 |
| The same on the quiet machine, 15 s | | 23; 102 |

Single changes, from the profiles:

| Change | Before | After |
|---|---|---|
| Open gaps in a set | 0.45 s of the loop in 8 s | Not in the profile |
| Heaps, and encoding on a worker | 5.0 s of the loop in 30 s | 0.4 s in 7 s, or 1.7 s in 30 |
| Least size of a retention segment | The publisher took 0.27 of a core, half of it to end segments, for 15 ms each | 0.13 |
| Packs | The first checkpoint took 26 to 68 s | 6 s; 16 to 23 s while the initial state was loading |
| Dictionaries allocated with their first record | 266 MB of empty maps on the Go heap | 68 MB |
| Headroom of four times the scanned bytes | The collector took 0.54 of the leader's cores | 0.10, in a run with 10,000 connections; 1.2 GiB more resident memory on a follower |
| New epochs counted by cluster | 1,002,000 lookups to admit 2,000 new clusters | Under 5,000 |

### Retention segments

This one was not in any earlier analysis. A segment ends once it has 1/64 of the retained bytes, and lists every epoch. A young store therefore ends one for nearly every alert.
Their maps were also most of the store's checkpoint: 42 MB of JSON, and 3 s of CPU time. Segments of differences would remove the cost for good, but moves, windows and three timelines read those maps.
A least size changes only where segments end. It needs a gate, because nodes must expire the same data.

### Checkpoints

Small clusters share packs of 128, which saves a sync and later a link for each. The alternative of copying the unchanged parts into new packs needs no rule for sparse ones, but writes every small cluster
at every checkpoint. At most 1,024 clusters wait for a confirmation at a time. A file is rewritten once the cluster's bytes in the log outgrow it. It used to be their weight, which counts 200 bytes more for each action.
Scaling the age limit with the state was left out: by estimate the log outgrows the files within two intervals at both the reference load and ten times that, so it would only help idle cells.

### Leases

Real agents also renew a lease twice a second, which the benchmark leaves out. That would be 20,000 control entries a second, each with a waiter that every update of the loop visits.
Renewals that arrive while four commands are uncommitted now share one. The format already allowed that. It is tested, but was not measured at this size.

## Not built

| Design | Why |
|---|---|
| A second loop for the pipeline, or one for each log | Admission reads a cluster's load for each input, and a checkpoint reads the logs' states and all clusters at one instant. Both would need a lock that the other loop holds half of the time, or copies. The simulation cannot see a race inside a callback. It would at best halve the loop's load, which removing work did too. |
| No step for a heartbeat | A heartbeat can open a gap, and the filter that rejects delayed ones is state of the cluster. Both decide whether a cluster reads `current`, so every node would need a second, unpublished copy of that logic. Heartbeats are a sixth of the inputs here, so the target did not need it. It is what an idle fleet needs; see below. |
| One combined result for many safe clusters | Each cluster's position is its own exactly-once point. What a combined encoding would save now runs on workers, at 0.1 of a core. |

## Results

Three nodes pinned to 8 cores each of a quiet 32-core machine, on loopback, `bench --preset many-clusters --seed 1 --duration 15s`, one run each, all verified. The first three precede the last three single changes above.
During the fourth and the fifth the host withheld 100 s of CPU time from the machine. No run alternated with release 0.2.0.

| Sender | p50; p99; latest, ms |
|---|---|
| Relay, 5 ms | 23; 102; 171 |
| JSON every 2 ms, hedged after 100 ms | 24; 151; 206 |
| Relay, leader killed after 7 s | 23; 207; 304 |
| Hedged JSON, leader killed after 7 s | 25; 192; 255 |
| Relay for 45 s, with a checkpoint every 30 s | 26; 232; 329 |
| **One connection for each agent, all to the leader** | **197; 1,227; 1,578**, and a p99 of 398 in the last 5 s |

## What still stands in the way

- **Garbage collection** is the tail: 96% of the slowest 1% of the first run were due during one.
- **One connection for each agent.** Admitting and acknowledging 37,000 requests a second was 5.3 of the 8.4 s that the leader's loop took in 12 s, and replies took half a core of system calls.
  The leader's loop is saturated, and a follower's is a third busy, so this misses the target. An earlier build had 443 ms on another machine.
  A worker now wakes the connections' writers, which was 0.67 of the 5.6 s of the loop in a profile; its effect on the quiet machine is not measured.
  On the busy one, where the leader got 3.4 cores, the p99 was 4.6 s without it and 3.7 s with it, in one run each.
  What would close the gap is to spread the agents over the nodes, or to admit on a loop of its own. A leader kill was not run, because three connections for each agent exceed the generator's 20,000 descriptors.
- **A quiet cluster is not nearly free.** With heartbeats alone a follower takes 0.8 of a core on the busy machine. A sixth of a core serves the benchmark's scrape of 50,000 series each second, and 0.07 the reviewer.
  The rest is 55 µs for each heartbeat: 14 in its step, 8 in the publisher, 5 in the log's writer, and much of the remainder in waking threads for entries that hold few heartbeats.
  Gathering heartbeats for 100 ms before they are proposed would remove the last two without touching the state machine, and should come before heartbeats without steps.
- **The leader's CPU at the reference load** was 63 µs an action on 6 cores. The pipeline's part of the loop is 2.6 µs of that. The rest follows the 9,000 batches a second that the pacer allows there: sockets, admission and the Go scheduler.

## One connection for each agent, again

The load is `bench --preset many-clusters --sender agents --seed 1 --duration 15s --cpu-sets 0-7,8-15,16-23`, with the generator on 8 further cores of a quiet 32-core machine, on loopback.
Every verdict and alert was verified. The agents knew only the leader, because of the generator's 20,000 descriptors. A series is one machine, on which its builds alternated. Series 1, 2 and 4 ran with `--phases`.

### The hard case

The leader's loop is 81 to 97% busy, so the first guess was its mean load. But grouped by the tenth of a second in which they were due, the alerts had a mean of 78 to 132 ms in three adjacent tenths, and of 32 to 52 in the other seven.
The benchmark's agents start together, and so send all 10,000 heartbeats at the same instant of each second. A request costs the loop about 16 µs, from its admission to the publication of its result, so that burst is 160 ms of work ahead of every action.
Independent agents are rarely aligned like that, but an outage can align them, so the load stayed as it was.

The roofline for the mean is those 16 µs at 37,000 requests a second, or 60% of the loop, and the sources' pacing of 50 ms at p99.

### Attempts

| Series | Build | p99, ms | 90% of the admission phase, ms |
|---|---|---|---|
| 1 | Before | 265, 184, 490 (41 s of steal time) | 29, 12, 80 |
| 1 | **Failed:** [frames of up to 2 KiB wait for no parser](studies/small-frames.patch) | 258, 373, 215 | 19, 46, 15 |
| 2 | The same | 779 (10 s of steal time), 447, 222 | 160, 51, 18 |
| 2 | Also: requests and replies read the quorum and the number of epochs without the tracker's mutex | 228, 239, 383 | 25, 26, 30 |
| 2 | Also: **heartbeats are admitted 32 at a time, behind the loop's other work** | 221, 250, 227 | 12, 14, 11 |
| 3 | Before | 424, 446, 221 | |
| 3 | The last two changes, without the first: **chosen** | 229, 203 | |
| 3 | The same with `--spread-heartbeats` | 250, 207, 267 | |
| 4 | The same, with `--spread-heartbeats` too | 283, 250, 278 | 14, 7, 5 |

- **The parsers.** On a busy machine the admission phase took seconds while the loop's queue was short, so I took the two slots for frames for a lock convoy. One pair of runs there had 2,990 ms with them and 1,393 without, but a further one without had 3,674.
  The quiet machine shows no gain, and the slots protect the loop from runnable goroutines, so they stay.
- **The mutex.** Every reply took it, and a report holds it for milliseconds. The gain is within the noise. The change stays, since it also removes an allocation for each request.
- **The queue of heartbeats** halves the admission phase at 90%, and none of its runs had a p99 above 283 ms, as every other build did. It lowers no mean load. A fixed rate was the alternative, but would delay heartbeats on an idle loop too, and clients then hedge them.
  A heartbeat keeps the time of its arrival, and never overtakes an action. After 400 ms it is admitted in any case, so a saturated loop starves none.
- One further run of the chosen build ended before its load, because `bench` asked once for the leader after the initial state, and found none. It now waits for one. The nodes' logs were not kept.

### What still stands in the way

The p99 is 203 to 283 ms on a quiet host, so **the target of 250 ms is not reliably met**. Spreading the heartbeats lowered no p99, against my expectation, but it shows what is left.
In series 4, the latest alert of most half seconds took 63 to 120 ms. Each run had two spikes of 289 to 448 ms, 7 to 9 s apart, and they are its p99.
In two runs, 51 and 74% of the slowest alerts were due during a collection on the leader, against 3 to 4% of all. In the third the agents' node no longer led, and its collections were not recorded.
So **garbage collection** is the next thing to remove. It has the stacks of 10,000 readers to scan, while the loop is almost 90% busy.
The leader takes 4.9 to 5.3 cores and the generator 4.5, whose own feed readers were up to 91 ms late at p99. A slower host saturates the loop: the shared development machine had 1.4 to 3.8 s with every build.
Heartbeats still take a step. Removing that would save about half of the loop's work for a quarter of the requests, but it needs the second copy of the status logic that is described above.
