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

## One million pods

The target is 1M pods at 5,000 writes a second in 2 GiB. The mapper had grown to 2,370 bytes for each pod of `BenchmarkLoad`, which is 2.2 GiB before any garbage.
`BenchmarkMapper` in `test/kubernetes/synthetic` has more realistic pods: 1,175 bytes after trimming, 540 bytes of bodies, in workloads of 1 to 100 replicas.

| Change | Heap bytes a pod |
|---|---|
| Before (`BenchmarkLoad`) | 2,370 |
| The bodies and the object are one delta against an earlier replica. Edges between subjects and cells are 32-bit IDs in slices instead of maps. | 1,358 |
| The same with realistic pods, and a further publication for each address that another change added (`BenchmarkMapper`) | 1,539 |
| An index of IDs instead of Go maps for subjects and cells, one slice of publications, a repeated distance in the delta, and fewer conditions | 1,357 |

The changes in one row were not measured apart. Sharing the subject's name with the publications came later, and was not measured.
I did not try the dictionaries of s2 or zstd: each template would need a table of 32 KiB or more, built again for each pod or kept for each workload.

Memory was not the only limit. A watch cache has 102,400 events, which is 20 s at that rate, and the load takes over a minute. A backfill is limited in rate, and was not expected to catch up.
So the watches start after the first 10,000 pods, and their batches wait in a compressed backlog of at most 400 bytes a pod.

| Run of `BenchmarkSyntheticCluster` with 1M pods | Cause | Change |
|---|---|---|
| 726 MiB after 10 s, and at the limit before the load had ended | The first batch had 5 s of decoded events, and stayed uncompressed. The list kept the name and UID of every pod for its sample. | Every batch that must wait is compressed, with zstd instead of s2. The sample is thinned during the list. |
| Loaded in about 75 s, then over 2 GiB with 7 cores busy, and no complete snapshot after 250 s | Probably the snapshot, which could fill the buffer of 256 MiB, so that the collector ran without a pause. | A snapshot is built at most 16 MiB ahead of its delivery. |
| The same after that change: 2,421 MiB after 250 s | So that guess was wrong. The memory limit is reached after 70 s, and the collector then slows the snapshot while the backlog grows. | None. |

**The target is missed.** With 300,000 pods the agent is `current` after 67 s and stays so, in 998 MiB. With 700,000 the cell answers 413, because it estimates the ledger above the default `limits.ledger_bytes`. The benchmark must raise that for more pods.

At 1M pods the mapper has about 1.3 GB, to which the backlog, two seconds of decoded events and the garbage of one collection add. A write allocates about 25 KB in the mapper, and is decoded by each watch that overlaps.
The next steps are fewer bytes for the two publications of each address (about 300), a sum of a pod's requests without `resourcehelper`'s maps (a third of the allocation), and a snapshot in one pass instead of two.
