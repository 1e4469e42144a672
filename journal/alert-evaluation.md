# What an alert costs in a step

## Problem

With busy loops on five of each node's eight cores, `bench --preset bad-release` had a p99 of 14 to 16.5 s in its largest cluster, and about 1 s in the healthy ones.

## Parallel shards made a storm slower

A cluster that is behind gets larger entries, and runs its ledger's shards in parallel. But the router reads a claim's entries when that is released in use, so it first has the shards apply all queued messages.
In the release that is one action in ten. Each time, both stages started three goroutines for about ten messages, and waited for them. So a cluster that had fallen behind became slower.

For 100,000 actions of the largest cluster in steps of 5,000, on a loaded machine, one run each:

| | CPU time of the process | Elapsed, with 1.6 s for the initial state |
|---|---|---|
| One worker | 2.1 s | 3.7 s |
| Parallel shards | 5.8 s | 9.1 s |
| Parallel shards, but in turn for a segment of fewer than 256 messages (the machine was less loaded) | 1.4 s | 4.6 s |
