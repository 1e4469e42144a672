# Kubernetes agent: the revision proof

## The problem

The API server source waits for [bookmarks](kubernetes-ordering.md), which the watch cache sends from a timer of 1 to 1.25 s. Commit to alert took 1.6 s at p99, against tens of milliseconds from etcd, which a managed control plane does not expose.
Each revision is one write, so a revision that any watch has delivered hides no followed event. The difficulty is a *hole*, a revision that no watch delivers.

## Options

A prototype measured the time from a direct etcd watch to the release of an event: Kubernetes 1.34.3, 40,000 pods, 5,500 other followed objects, 575 followed and 204 other writes a second, 20 s a run, four cores of a busy machine.
"Late" counts events that arrived after their revision was released, of about 1,950, with one watch stalled.

| Option | Holes a second | p50 / p99, ms | Control plane CPU | Sound |
|---|---|---|---|---|
| Bookmarks | 1 | 1,055 / 1,562 | | Yes |
| Bookmarks, with probes every 100 ms | 1 | 873 / 1,242 | +8% | Yes |
| Watch 28 more kinds; holes wait for bookmarks | 1 | 303 / 1,387 | +3% | Yes |
| **The same, with an exact list at each hole** | 1 | 1 / 31 to 83 | +6% | Yes: 0 late |
| | 5 | 1 to 7 / 96 to 190 | +12% | |
| | 20 | 96 to 316 / 333 to 851 | +33% | |
| A count at each hole, and one list at the last | 20 | 65 to 197 / 182 to 881 | +26% | Yes, and little faster |
| A list at the last hole only | | | | No: 18 late. A creation and a deletion cancel. |
| Counts only | | | | No: 4 late. An update keeps the count. |
| An empty consistent list, as a barrier | 20 | 30 / 103 | about +9% | No: 63 late. The cache is current, but the watch need not be. |
| Patch a canary object of each kind | 20 | 42 / 70 | +16% | Yes, but the agent would write. |

No sound read-only option was fast with the default permissions, so the proof is off by default.

## Decisions in the implementation

- **The induction is for each kind.** A kind that is clear up to r−1 has at most one undelivered event at r, and any single event changes the count or the newest version. Kinds therefore list independently, and the release is the minimum.
  The prototype had one global prefix as well; it is not needed.
- **Watches restart from the delivered revision, never from the proven one.** Otherwise a wrong proof could not be detected.
- **A violation is state of the merger**, not an error of `AddEvent`. As an error it would have been taken for a restarted watch cache of a custom kind, or lost to a simultaneous restart of the watches.
- **Deliveries are in a table of 32,768 revisions.** An overwritten entry is a hole, so the memory is fixed and nothing needs pruning.
- **A short watch now outlives its bookmark until its successor is open.** The bookmark can come before the next watch starts, and an event in between waited up to 0.9 s. The default never showed that, because it waits longer anyway. This was found by reading, and not measured apart.
- **Every watch is opened directly after a check of `/livez`**, because a restarted API server may have new `--etcd-servers-overrides`. Reading `/flagz` was not built: it needs another permission, and is on by default only from 1.36. The operator declares the resources instead.
- **Without admitted kinds there are no lists.** Nearly every other write would be a hole, and the budget would be spent for nothing.
- **The reason of a fallback is not a coverage gap.** Gaps are actions, which must be equal for every source. It is in the agent's `/status`, metrics and log. It reaches the cell's status as a note in the lease, which the holder rewrites every second anyway.
- **A snapshot after a violation skips a version.** The live test failed once: the shared revision was 204 and the snapshot had version 205, so the cell had no version to put in a lost window, and the violation was silent there.
  The same could happen after `etcdctl del --prefix` with the default proof. The window marks the detection, and need not contain the shared revision.
- The cost of a definition, ten objects, and of a request, a hundred, are estimates.

## Tests

| Hazard | Test |
|---|---|
| A stalled watch hides a creation and a deletion, an update, or a deletion | `TestRevisionProofAloneOrdersStalledWatch`, without any bookmark; `TestRevisionProofReleasesOnlyPrefixOfHistory` |
| A bookmark carries another kind's revision | The same property test; `TestBookmarkIsNotReportedAsWrite` |
| A second etcd gives an Event the revision of a policy | `TestRevisionProofAdmitsOnlyKindsOfOneStore` |
| Events expire together and are served twice; DeleteCollection; an update that deletes; compaction; a rewrite as by storage migration; two API servers | `TestRevisionProofGivesActionsOfEtcdSource` |
| A direct transaction over a Lease and a policy | `TestSharedRevisionDisablesRevisionProofAndIsLostWindow` |
| A lagging cache | An exact list of a future revision fails. I expected the server's 504 after 3 s; client-go retries it until the 5 s timeout. |
| An aggregated API mirrors a followed kind | `TestAggregatedMirrorIsNotLocal`, with a mock server |
| A restore reuses revisions | `TestStoreRestoredFromBackupStartsEpoch`, `TestDiscardedRevisionCanBeReused` |
| Master leases | `TestRevisionProofGivesActionsOfEtcdSource`, whose API servers advertise an address that the reconciler accepts |
| kine's filler rows | Only imitated, by direct writes to an unwatched key. kine was not run, and the manual says to keep the default there. |

`TestRoutineWorkRaisesNoFalseCriticalAlert` also requires the verdicts of the etcd source.

## Measured on separate machines

`BenchmarkOrderProofs` with `-baseline-binary`: the control plane on 8 vCPUs, the agent and the driver on 4, and each release's cell on three of 2, with TLS. Steal time was under 0.1 cores.
Each run has 30 s and 600 verified alerts, and the order rotates. The commit is timed by an etcd watch, which is a hop late. So the last column, from the start of the binding's request, is an upper bound.

| Source | p50, ms | p99, ms | Control plane, cores | Agent, cores | p99 from the request |
|---|---|---|---|---|---|
| 0.1.0, bookmarks | 1,224, 1,107, 1,183 | 1,623, 1,616, 1,639 | 3.48, 3.22, 3.74 | 0.11 to 0.16 | 1,629, 1,622, 1,647 |
| Bookmarks | 1,352, 1,343, 1,330 | 1,684, 1,697, 1,663 | 3.26, 3.70, 3.77 | 0.16 to 0.23 | 1,692, 1,711, 1,668 |
| Revision proof | 12, 11, 11 | 47, 52, 49 | 3.29, 3.86, 3.52 | 0.29 to 0.34 | 55, 66, 55 |
| 0.1.0, etcd | 27, 22, 25 | 38, 34, 36 | 3.29, 3.75, 3.71 | 0.38 to 0.40 | 48, 55, 58 |
| etcd | 19, 18, 18 | 27, 30, 26 | 3.41, 3.63, 3.69 | 0.51 to 0.57 | 42, 51, 43 |

The targets were 40 ms from etcd, and 150 ms for the proof at 10% more CPU. The control plane's CPU rises by about 0.4 cores during the series, whatever the source, and that exceeds
any difference between sources: the means are 3.58 with bookmarks and 3.56 with the proof.

I expected to have to shorten the agent's timers, and changed none. The etcd source asks for progress at most every 10 ms on a stream for each kind, which is its 7 ms at the median and most of its CPU.
One stream for all kinds would save both. It was not built: a kind whose queue is full blocks the stream, and with it the progress that would empty that queue.

## Measured on one busy machine

`BenchmarkOrderProofs`: 40,000 pods, 500 writes and one hole a second, 300 verified alerts in each run of 15 s. Everything ran under `nice` on 32 vCPUs that other work kept busy. The figures are p99 from commit to alert in ms, and the cores of the API server and etcd.

| Build | Load average | Bookmarks | Revision proof | etcd |
|---|---|---|---|---|
| A fixed delay of 10 ms, and one list at a time for each kind | 130 to 140 | 1,664, 1,671 | 360, 1,884 | 97, 111 |
| Final, always in the order bookmarks, etcd, revisions | 110, falling to 28 | 1,677, 1,650, 1,679 | 46, 22, 22 | 24, 22, 16 |
| The same: cores | | 2.43, 3.88, 4.14 | 3.66, 4.64, 4.64 | 3.87, 4.72, 4.76 |
| Final, in rotating order | 20 to 67 | 1,828, 1,607, 1,698 | 150, 27, 28 | 21, 77, 32 |
| The same: cores | | 2.35, 3.62, 3.90 | 2.10, 3.08, 3.56 | 2.80, 2.95, 4.44 |

On a starved machine a watch is often more than 10 ms late, and its event looks like a hole: the run with 150 ms listed at 43 revisions, of which 15 were holes. I take the 1,884 ms for an exhausted budget, but did not record the counters in that run.
So the delay now grows to 200 ms as the budget is spent, a list that is over the budget is postponed instead of dropped, and an obsolete list does not block the next. The load fell at the same time, so their gain is not known.

The proof's cost in the control plane is not resolved either: within a round it was from 15% below that of bookmarks to 51% above. The prototype measured 6%.
The etcd source's p50 is above the proof's, probably because it requests progress for each kind at most every 10 ms.

The benchmark's first two runs timed out. In the second, the agent's first snapshot came after the marker, so its alert was taken for that of a binding.
