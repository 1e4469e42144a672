# Kubernetes agent: memory

## The problem

With 150,000 pods on 5,000 nodes the agent's peak was 498 to 540 MiB, twice that of release 0.1.0. The [adapters](kubernetes-adapters.md) keep each object's last output, and each pod's object too.
A heap profile of `BenchmarkLoad`, whose pods have a bind, an address and a quota charge, showed 2,510 bytes a pod. Two thirds were the decoded bodies and the table of their keys.

## What each change gains

| Change | Heap bytes a pod |
|---|---|
| Before | 2,510 |
| A subject's bodies are one byte string in the binary encoding, and the table maps a 128-bit hash of each key to its subject | 1,508 |
| Publications, gaps and the memo are behind a pointer, which is nil for most pods | 1,443 |

Three more changes affect only the peak, and were not measured apart: a snapshot is decoded one part at a time, a list page has 1,000 objects instead of 2,000, and the collector runs at 50%.
A commit costs no more: 24 to 27 µs against 29 to 31, alternately. Equal bodies are now compared as bytes instead of by reflection.

`BenchmarkLargeCluster` with `-baseline-binary`, alternately on one machine with 8 vCPUs. Its pods have only a bind.

| | 0.1.0 | Now |
|---|---|---|
| Peak MiB, API server source | 226, 236, 237; 230, 226, 230 | 263, 257, 257; 259, 258, 258 |
| Peak MiB, etcd source | 260, 257, 256; 258, 266, 251 | 263, 264, 266; 270, 268, 269 |
| Seconds to `current`, API server source | 14.3, 14.3, 14.2; 11.2, 12.1, 11.2 | 23.5, 20.5, 19.5; 21.5, 12.3, 14.4 |
| Seconds to `current`, etcd source | 10.3, 10.3, 10.3; 6.1, 8.2, 8.4 | 15.6, 14.7, 15.6; 8.5, 8.5, 9.4 |

The runs after each semicolon are a second series, in which the agent requests the next page while it maps the last. The machine was faster then, so compare the ratios:
from 1.5 to 1.2 with etcd. The first run of each series is the API server's first list of those pods.

## Not built

| Option | Why |
|---|---|
| Keep no output, and compute the former one again | It needs the former values of every index that the object read. |
| Keep only a hash of each body | A removal needs the key, and a changed bind the former claims. Snapshots would run every adapter again. |
| Keep only the listed fields of a pod | An adapter that reads a further field would then be right at a pod's own commit and wrong at another object's. |

The output's `Restate` function is not stored. It exists only for the commit that evaluates the subject, which is the only time that it is needed unless two objects have one UID.
