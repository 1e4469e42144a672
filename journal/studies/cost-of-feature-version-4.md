# What the fixes of feature version 4 cost the main job

Release 0.3.0 and commit d65ebf78 ran alternately, three times each, on an otherwise idle machine of 32 cores, with three nodes of 8 cores. Every verdict and alert was verified.

```sh
bench --cpu-sets 0-7,8-15,16-23 --seed 9114 --bugs all=0.0003 --garbage-gib 4 --duration 15s --pregenerate 15s
bench --cpu-sets 0-7,8-15,16-23 --seed 9114 --preset bad-release
```

| Measure | 0.3.0 | d65ebf78 |
|---|---|---|
| p99 at 30,000 actions/s | 14.5, 13.6, 13.2 ms | 13.4, 13.5, 13.8 ms |
| Its leader's CPU for each action | 59.8, 60.7, 61.3 µs | 57.7, 60.6, 59.3 µs |
| p99 of the whole bad release | 812, 82, 95 ms | 92, 98, 89 ms |
| Its leader's CPU for each action | 42.4, 39.2, 41.5 µs | 39.5, 41.4, 39.6 µs |

No difference exceeds the range of 0.3.0. The 812 ms were the first run on that machine, and have no explanation. The archive, the agent and runs with failures were not timed.
