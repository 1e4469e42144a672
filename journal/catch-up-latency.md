# Latency of the live nodes during a catch-up

## Problem

On [separate machines](studies/separate-machine-faults.md), p99 during a catch-up was 100 to 132 ms in 5 of 12 cases, against a limit of 100.
The logs suggested three causes: the return of a leadership to a cold node, two nodes that write checkpoints at once, and a download
faster than the link.

## Method

Four cells of 3 ran side by side, with the machines, network, TLS, webhook and 30,000 actions/s of the earlier runs (8 vCPUs, 3 ms round trip,
1 ms of jitter, 0.1% loss; Linux 7.3 with BBR). Traffic went through tunnels that use the nodes' cores, and the machines' speed varies. None was replaced.
Cells of 5 were not run.

Each cell took a backlog of 36 million actions with one node down. That node then returned repeatedly after outages of 8 s, with its disk from before
the backlog or an empty one. The cells swapped builds by restarting. An uncommitted build overlay logged each task over 8 ms, each garbage
collection, and the due and delivery times of each alert. "p99" is the worse of the suite's two windows. Times are in ms unless marked.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| CPU time taken by the hypervisor | In series 1 and 2, the limit was missed in 13 of 25 cases in which a live node lost 15% or more, and in 2 of the 45 others with that figure. The median p99 of the former was 83 before the node started. | None possible |
| A lost packet waits 200 ms | Single alerts took 140 to 250 with no slow task near them. Hedges hide only some losses, presumably because their budget is 50 a second. | A minimum [retransmission timeout](#retransmission-timeout) of 20 ms |
| A fast download | The 19 downloads under 4.5 s added a median of 22 to the preceding p99, and the 75 slower ones 5. | `--catch-up-rate` is 80 MiB/s, not 200 |
| Garbage of the sender | Serving 453 MB allocated 880 MB. Its collections coincided with the slowest alerts of several downloads. | Buffers are reused. In the first 40 cases, chunk reads over 8 ms occurred in 20 of 22 downloads before, and 1 of 18 after. No gain in p99 was measurable by itself. |
| The recorder's garbage collection | In series 1 it sent actions up to 365 ms late. | From series 2 on it collects before each case, as in the suite. |
| Two checkpoints at once | It occurred in two cases, both after the change, with a p99 of 60 and 80, so it is not shown to be a cause. | A periodic checkpoint waits while a peer reports that it writes one. Not measured by itself, and it does not stop one that has started. |

The lower rate has a price: a median download time that is similar on these links, but 5.2 s at best where it was 2.3 s, and 13 s for each further GiB
where it was 5 s. It also limits the log entries that each leader reads for a lagging peer, and moves the lag at which a 430 MB checkpoint is preferred to
replay from 3.0 to 4.6 million actions.

## Series 1: options

The checkpoint grew from 420 to over 600 MB and the stolen time rose to 36% during this series, so later rows had worse conditions. **It does not rank
the options.** "Buffers" includes the deferred checkpoints, and the timeout applied to the nodes only.

| Build | Cases | Misses | p99: least, median, most | Median p99 before the start | Ready, s |
|---|---|---|---|---|---|
| Unchanged | 24 | 7 | 63, 82, 119 | 72 | 7.1 to **21.4** |
| Buffers | 8 | 2 | 69, 92, 175 | 80 | 8.2 to 19.1 |
| Buffers, timeout | 16 | 7 | 73, 94, 192 | 83 | 7.3 to **21.4** |
| The same at 72 MiB/s | 8 | 1 | 59, 73, 108 | 62 | 11.6 to 16.8 |
| The same at 200 MiB/s, `TCP_NOTSENT_LOWAT` of 128 KiB | 4 | 2 | 84, 105, 184 | 83 | 8.1 to 18.2 |
| The same at 200 MiB/s, `extraConnectionCount = 0` | 4 | 0 of 2 measured | 77, 80, 83 | 70 | 10.4, **20.4**, and twice **over 22** |

Two further rounds measured nothing: the script restarted the nodes before their ports were free. Four cases of the first row ran under the profiler.

| Wrong guess | What we found |
|---|---|
| Downloads of 12 to 16 s come from chunks that are requested again, or from one slow connection | At most 2 of about 1,150 chunks were repeated, and all connections were slow. Some pairs of machines carried only 35 to 50 MB/s, and others 180. |
| A leadership returns too early | The slowest alert around the transfer had a median of 70 to 74 on the unchanged build, and reached 147 to 177 in 3 of 40 cases. A longer wait would mainly move the transfer out of the measured window, so the 3 s stay. |

## Series 2: the nodes' changes

New histories, in which each cell alternated the builds twice. The client was unchanged.

| Build | Cases | Misses | p99: least, median, most | Median added by the download to p50, p99 | Ready, s: least, median, most |
|---|---|---|---|---|---|
| Unchanged | 16 | **101, 113** | 67, 77, 113 | 4, 7 | 6.8, 11.2, 16.6 |
| All changes to the nodes | 16 | **113** | 60, 75, 113 | 0, 4 | 10.1, 10.9, 17.0 |

The unchanged build's 113 came with a download of 3.0 s. The other two misses came with 15 and 18% of stolen time. The difference between the medians is within noise.

## Retransmission timeout

To make losses frequent enough to count, these runs had 1% loss and one node of three down. Each cell ran both values of one side, two of them in each order,
for 55 s (the first two rows) or 30 s (the last two, on new histories).

| Nodes | Client | p99 in each cell | p99.9 | Alerts over 100 ms, % |
|---|---|---|---|---|
| 200 | 200 | 262, 276, 478, 327 | 349, 361, 696, 648 | 10, 12, 16, 14 |
| 20 | 200 | 252, 261, 271, 259 | 296, 300, 322, 292 | 8, 10, 11, 9 |
| 20 | 200 | 253, 258, 300, 255 | 291, 306, 349, 288 | 9, 10, 24, 9 |
| 20 | 20 | 95, 97, 151, 86 | 125, 138, 185, 115 | 0.7, 0.8, 12, 0.3 |

We had expected the peers' connections to matter most. But their next message reveals a loss, while a client's request is alone on its connection.
The recorder itself was up to 123 to 515 ms late in the first row, so the nodes' own gain is uncertain. The price is needless loss probes:
in the first 15 minutes of series 1, across builds, one node sent 19,000 among 4.4 million packets, and 661 repaired a loss. The option is per socket; a kernel without it behaves as before.

## Series 3: all changes

New histories, with the client's timeout too. All four passed the history check, with 46.6 million actions each. The earlier histories
were not checked: their recorders were stopped first.

| Cell | p99 (old, empty, old, empty disk) | Maximum | Ready, s |
|---|---|---|---|
| 1 | 64, 67, 67, 84 | 104 | 10.7, 10.1, 10.7, 16.6 |
| 2 | 69, 65, 60, 58 | 130 | 11.0, 10.5, 11.5, 10.3 |
| 3 | 63, 69, 60, 70 | 124 | 9.7, 10.7, 10.2, 9.9 |
| 4 | 57, 61, 66, 71 | 97 | 12.6, 10.3, 11.5, 11.3 |

**Both limits are met in all 16 cases**, and the download added at most 10 ms to the preceding p99. But the machines lost a median of 3% of their CPU time, against 9%
in series 2, and the unchanged build did not run beside this one. So only an unknown part of the gain over series 2 is due to the changes.
On machines that lose 15% or more, expect the limit to be missed. Over a link of 35 MB/s, a checkpoint of 500 MB or more misses the 20 s.
