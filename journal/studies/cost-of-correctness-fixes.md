# What the correctness fixes cost in speed

The fixes were timed together, not one by one. Each build ran three times, alternately, on an idle AMD EPYC machine with 32 cores, with three nodes on loopback.
Every run verified every verdict and alert.

| `go run ./bench --seed 1` with | Measure | Before (cf935fb) | After (8e33656) |
|---|---|---|---|
| `--backlog 8000000` | Checked actions/s | 1.72M, 2.06M, 2.05M | 1.91M, 1.99M, 2.02M |
| | Peak memory of the busiest node, MiB | 1,827, 2,332, 2,476 | 2,317, 2,537, 2,436 |
| `--secure --duration 25s --bugs all=0.0003` | p99 from commit to alert, ms | 14.7, 14.0, 14.8 | 14.8, 14.4, 14.6 |

A second comparison, on another such machine, covers the later fixes:

| Measure | Before (8e33656) | After (e2e3a6b) |
|---|---|---|
| Checked actions/s | 1.52M, 2.10M, 2.10M | 1.94M, 2.15M, 2.13M |
| Peak memory of the busiest node, MiB | 1,926, 2,260, 2,207 | 2,199, 2,431, 2,149 |
| p99 from commit to alert, ms | 15.0, 15.3, 14.8 | 15.8, 14.1, 14.3 |

No median after the fixes is worse than the worst run before them. The Kubernetes agent, alert storms and moves were not timed.

In a third comparison, other work on the host spoiled two of the three pairs. The remaining pair gave 1.99M actions/s and a p99 of 15.2 ms before (fd57c2a), and 1.95M and 14.0 ms after (5f63eac).
