# The baseline

The tag `baseline` is commit `d6c070317e9739e21c9f290944c28da0e4fd5af3`: the cell before any speed work. Later gains are measured against it.

## Setup

One AMD EPYC machine with 32 vCPUs and one disk. Three node processes had 4 vCPUs each and the generator 4 more, at raised priority.
Builds and tests shared the machine, its caches and its disk (load average 54 to 128). Each figure is from one run.

```sh
taskset -c 28-31 bench --binary plimsoll --cpu-sets 16-19,20-23,24-27 --duration 5m --seed 745171487
taskset -c 28-31 bench --binary plimsoll --cpu-sets 16-19,20-23,24-27 --backlog 6000000 --seed 2356863259
```

## Figures

The second column is an earlier attempt, a few commits before, with other seeds, normal priority and a load average of 130 to 210.

| Reference fleet, 5 minutes at 30,000 actions/s | `baseline` | `5b9a937` |
|---|---|---|
| Actions after the initial state | 9,000,624 | 8,999,948 |
| Alerts; missed, false or repeated | 2,370; 0 | 2,331; 0 |
| Wrong verdicts, on any node | 0 | 0 |
| Commit to alert: p50, p99, p99.9, maximum | 27.5, 294, 1,263, 1,753 ms | 46.8, 2,678, 4,696, 5,187 ms |
| Longest delay of the generator itself | 848 ms | 4,918 ms |
| CPU of a node | 1.52 to 1.53 cores | 1.39 to 1.41 cores |
| Peak resident memory of a node | 1,642 to 1,661 MiB | 1,590 to 1,722 MiB |
| Log | 73.9 bytes an action | 71.1 bytes an action |
| Newest checkpoint; its verdicts and alerts | 181 MiB; 9.6 MiB | 182 MiB; 9.7 MiB |

| 6M actions released at once | `baseline` | `5b9a937` |
|---|---|---|
| Checked on every node | 286,000 actions/s | 228,000 actions/s |
| CPU of a node | 10.0 µs an action, 2.9 of 4 cores | 10.2 µs, 2.3 of 4 cores |
| Log | 35.3 bytes an action | 35.5 bytes an action |
| Requests refused with 429, on each node | about 11,000 | about 14,000 |

With bugs off, 500 ms of jitter and 5% duplicates, 20 s of the reference fleet raised no alert.

## What the figures say

- At the reference rate an action costs 51 µs and 74 log bytes; in large batches it costs 10 µs and 35 bytes. So four fifths of the CPU at the
  reference rate is paid for each request, log entry and cut, not for each action. The 60 clusters send up to 6,000 requests a second.
- 2M actions/s on 8 cores allows 4 µs an action. The baseline needs 10 µs, and under overload it leaves more than a quarter of its cores idle.

## The generator's garbage collector was in the tail

The first attempt had a latency spike about every 40 s. The generator has 0.8 GB of live objects with pointers, and its HTTP client allocates about
100 MB/s, which at `GOGC=400` gives about that period.

| Collection in the generator | Result |
|---|---|
| `GOGC=400` | A spike about every 40 s; generator up to 4,918 ms late |
| `GOGC=off` with a memory limit 8 GiB above the live heap (in the baseline run) | Generator up to 848 ms late; the two spikes above 1 s came at 80 s and 160 s |
| The same with 1 GiB, for 35 s | Up to 700 ms late. `gctrace` showed up to 2.6 s of mark assists in one cycle. |
| No heap goal at all, and `runtime.GC` after each 1 GiB, for 35 s (kept, with 8 GiB) | Up to 8 ms late, and at most 0.14 s of assists in a cycle |

The last row ran on quieter cores than the one before it, so the two are not a clean comparison.
Making collections rarer was the wrong guess: a collection with a heap goal starts shortly before that goal, and then makes each allocating goroutine mark.
The baseline's p99 and maximum therefore overstate the cell's own. The median of the thirty 10 s intervals' p99 was 73 ms. To compare a later commit,
time the `baseline` binary again with the current benchmark.
