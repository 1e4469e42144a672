# Review of the core

The core was rewritten so that each cluster is its own state machine ([cluster-steps.md](../cluster-steps.md)). A model that wrote none of it then read it against the
five promises and the design's invariants, and compared its tests with those of 0.1.0.

Read in full: `engine/{cluster,chain}`, `engine/offline/{recording,export}`, `cell/{pipeline,control,ingest,status}`, and most of `alerting/verdict`, `cell/node` and `cell/checkpoint`.
Not read: the alert index, the checkpoint's manifest encoding, `raftlog`, most of `fleet`, `migrate`, and the ledger below its top-level package.

## Faults

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After a dispute the status kept the wrong chain state, coverage and counts, and an action that the wrong result had omitted never got a verdict. A wrong chain end also made every gap timeout stale. | Results name only what changes, and the dispute replaced only the position. | Each runner folds its steps into a `Correction`, which the dispute carries and every node publishes. | `TestDisputeRestoresTheStatusOfTheMajority`, `TestCorrectionGivesOmittedActionsAVerdictAndRestoresTheState` |
| A wrong result that had gone further than the majority led to second verdicts and repeated alert IDs. | The filter for repeats stopped at the chain's end, which the next result moved back. | It includes the disputed windows. | `TestVerdictsOfAWrongResultThatWentFurtherAreNotRepeated` |
| A cluster that was deleted and recreated repeated alert IDs. | The alerts stayed, and the versions started again. | Only a later epoch can take the name. | `TestDeletedEpochNeverRepeatsAnAlertID`, `TestDeletedClusterContinuesInTheNextEpoch` |
| 128 small actions gave a result of 66 MB. A log entry holds 48 MiB, so the cluster would never publish again. | A step was bounded by its input only. An alert lists up to 1,000 tenants of 512 bytes. | A heavy outcome counts as several steps. | `TestStepWithLargeAlertsFitsInALogEntry` |
| The coverage gaps of a snapshot had no limit, and could stall the cluster in the same way. | Each part can state 4 MiB of them, and one result carries all. | The ledger keeps 1 MiB, and one gap for the rest. | `TestCoverageOfManyPartsFitsInALogEntry` |
| After a snapshot was interrupted or refused, the next one could be refused as too large. Each retry left more parts. | Admission added up the parts of all waiting snapshots. | A snapshot is measured with its own parts only. Of the others the largest counts. | `TestAbandonedSnapshotsDoNotKeepOutTheNextOne`, `TestSnapshotThatCannotFitIsRefused` |
| An epoch whose ledger had passed on read `current` while its source sent heartbeats, though all its actions were `unchecked`. | Its chain still advanced. | Its heartbeats do not count, and it is retired. | `TestSupersededEpochIsRetiredAndReportsNoHeartbeat` |
| While a new epoch's snapshot was incomplete, the list of all findings left out that cluster. | The route skipped a cluster whose newest epoch had no counts. | `IndexNewestEpochs` takes the counts of the epoch that has the ledger. | `TestFindingsOfAClusterFollowItsEpochs` |

Actions behind a gap no longer keep out the snapshot that ends it. That was fixed before the review (`TestSnapshotEndsAGapThatHasUsedUpTheLimit`).

### Options that were rejected

- **A dispute that rewinds to the last verified step.** The majority would have to keep its steps until the decision, and stop at its output limit. It could then never reach the published
  step, which the decision needs. A correction first kept 8 bytes an action, for at most 1,048,576 actions, and an omitted action beyond that had no verdict. It now keeps varint differences, and is published in parts.
- **A version floor for a deleted cluster.** It needs no refusal, but a recreated Kubernetes cluster starts at a low revision, and would be `unchecked` until it passed the floor.
- **A suffix on repeated alert IDs.** An alert's ID would no longer be that of its action.
- **Keeping the higher deleted epoch at an adoption.** Tried first. A target that had once deleted the same name then refused the live epoch that it had adopted. The source's value stands.
- **Trimming large alerts** loses tenants. **Smaller steps** cost throughput for every cluster. Splitting the outcome afterwards needs no further state, since a cluster is frozen only between calls.
  It broke the export, which looked at the first result of a call only (`TestWindowEndsInTheLastPartOfAStepWithManyAlerts`).

## Checked and found sound

By reading, unless a test is named.

- **Acknowledgement.** A request succeeds only when all its batches have committed. A snapshot commits after the other actions of its request.
- **Exactly once.** The compare-and-set on the whole position rejects repeated, late and competing results. Pipelined proposals restart after a rejection.
- **Equal steps on all nodes.** Every `Configure` reaches every created cluster, also a stale one, in the dispatcher, in a detached read and in carried input. Spilling, the pool, the key space and
  `minPrev` affect no result (`TestNodesAgreeThroughCrashesAndReloads`).
- **The chain ends.** Each turn of its loop raises `Passed`, `SkipTo` or the timeout count, or stops.
- **`current`.** A proof is dated by its request. A draining cluster's index stays behind, and a lifecycle result forgets heartbeats.
- **Checkpoints.** No reader is below a manifest's position unless the input is carried. A reload waits for the commit phase. A file from before a reload is discarded. Blocks go only after a durable file.
- **Races.** `go test -race` passes for `engine/{cluster,offline}`, `verdict` and `checkpoint`.

## A snapshot of 6 million pods

Release 0.1.0 acknowledged it and then ran out of 3 GiB at each start. One run each, on a machine with a load average of 40 to 80 on 32 cores, so the times are rough.

| Cell | Step | Peak resident memory | Time |
|---|---|---|---|
| One node, `GOMAXPROCS=4` | First snapshot, 1,200 parts | 1.41 GiB | 11.6 s from the last part to the verdict |
| The same | The same snapshot again | 2.08 GiB | 14.0 s |
| Three nodes (`TestLargeInput/HugeSnapshot`) | First snapshot, then a crash and restart | 1.53 GiB | Another cluster's p99 was 88 ms |

## Limits that remain

- A waiting action keeps its decoded entry allocated, up to 4 MiB for each epoch, until the next checkpoint spills it. Admission counts only the waiting actions.
- Whether a ledger is over its limit depends on `CountBytes` and `EstimateGrowth`. Two releases that count differently disagree at the limit, so those must change only with the feature version.
- A later snapshot is reserved beside the ledger that it replaces. A ledger near the node's limit can thus not be restated until the limit is raised. The refusal names the limit.

## The tests

**The model's chain** no longer ends a lost gap at a snapshot, but when the chain reaches the versions that were known at the timeout. That is as strict: the comparison is still an equality of all
verdicts and lost windows, and the model still shares no code with the chain. The old rule contradicted the promise of a verdict within two timeouts, since each further gap started the count again.
The documented rule changed with it. `TestLostGapAdmitsOneSnapshotWithAnyPrevVersion` is unchanged, and shows that a snapshot above those versions still ends the loss. The bound itself is checked without
the model: the protocol test requires a verdict for every action after exactly two timeouts. The cost is that a second waiting snapshot now skips actions that might still have arrived. They get `unchecked`.

| Weaker than in 0.1.0 | Now |
|---|---|
| The simulation allowed a deleted cluster to repeat an alert, and to be ahead of its source. | No exemption, and an equality |
| The model's replicas no longer committed results through their encoding. | They do. |
| No test decoded every field of a control entry. | `FuzzDecodeEntry` |
| The drain test paused the cluster, and so no longer saw a drain. | It also requires that the drain is published in parts. |

The other deleted tests were of cuts, barriers, result parts and routing by tenant, which are gone, or have an equal successor. No limit, workload or seed of the fault suite has changed.
Its `StalledShard` now stalls all of a cluster's input, where it stalled some tenants. Only a pause of a ledger's shard tests counters that span shards.

## Found by 4,000 further seeds

- **A wrong clock became the cell's time** (`TestWrongClocksChangeNoVerdict`, 1 of 400 seeds). With one of three nodes down, a restarted node broke the tie
  between two clocks before it had applied its control log, took the later one, and dated a result with it; the peer then followed the log.
  The first fix waited only for the checkpoint to load, and its directed test failed for a node without a checkpoint. A node now keeps the time agreed
  so far, or waits for the control log, and proposes no result meanwhile.
- **A copy of a wrong state votes** (`TestRandomFaults`, 2 of 3,600 seeds; [fixed later](../confirmed-checkpoints.md)). One node computes a wrong step, publishes it and stores it before any peer
  has evaluated that step. Another node loses its disk and copies that checkpoint. Of four members, two then contradict two for good, and the cluster
  reads `disputed`. By the same reasoning, of three the wrong state has the majority. Two fixes were open: admit a file to a checkpoint only once a
  majority has verified its step, which needs every cluster's verified step in the peers' reports; or store with each file that it is a copy, and let it abstain.
- **The publisher limited catch-up in an alert storm.** At 3,000 alerts/s it was busy 60% of the time on a loaded machine, so a restarted node needed
  two minutes or more. Decoding took a quarter, unsorted index writes a fifth and tenant lists a tenth. After those three changes, which were not timed apart,
  `AlertStorm` passed at a similar load. It still fails with three nodes and the recorder on 8 cores.
