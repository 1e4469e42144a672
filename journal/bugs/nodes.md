# Bugs of nodes and replication

## A learner that had not started kept a restarted majority unready

**Found by:** an independent tester (a model).

**How it showed:** with one of three nodes dead and its replacement added but not running, the restarted survivors had a leader but answered
503 without limit.

**Cause:** the cell's time needed the clocks of a majority of all members, learners included. The vote on a result and the cell's disk level
counted them too.

**Fix:** all three leave out a learner that does not report.

**Test:** `TestAbsentLearnerDoesNotKeepAMajorityUnready`.

**Cost:** none known.

## A checkpoint download hung, or was repeated

**Found by:** an independent tester (a model).

**How it showed:** a returning node waited without end for a peer whose disk hung, and the cell acknowledged nothing. Under load, a slow
download ran three times.

**Cause:** each reply that the peer was preparing counted as progress. Only the source kept its log during a download, so the leader
truncated past the checkpoint.

**Fix:** a peer that reports a slow disk is chosen last, and a preparation that delivers nothing for 10 s fails. A node that downloads asks
all peers to truncate no log until it has caught up, for at most 15 minutes and only while their disks are not nearly full.

**Test:** `TestDownloadAvoidsAPeerWithAHungDisk`, `TestLeaderKeepsItsLogDuringASlowDownload`.

**Cost:** two fields in the node report. The logs can exceed `--history-size` during a catch-up.

## A leader whose uplink was slower than the load was never replaced

**Found by** an independent tester (a model).

**How it showed.** With 4 Mbit/s from the leader to its peers, 264 of 300 requests were still open at the end, with no warning.

**Cause.** Heartbeats and some large messages arrived in time, so no link was impaired.

**Fix.** A leader steps down if an entry waits 3 s for a majority of healthy followers, and is then unhealthy for ten minutes. Two versions failed:

1. The backlog of its appends kept renewing its lease, so it won again. Followers now ignore the appends of a term that its leader has ended.
2. The limit was a second, and the node was only left out of routine transfers. An independent tester (a model) showed that one burst on equal
   links then made all three leaders step down in turn, which stalled the cell for 10 s, and that the slow node led again after a failover.

**Test.** `congestion_test.go` in `internal/raftlog/replica`. With the first case on real nodes, 7 to 16 of 400 requests took over 3 s in three runs,
at most 4.7 s, and none stayed open.

**Cost.** The requests of the first seconds are late, and so again every ten minutes while the preferred node's uplink stays slow. If all uplinks are too
slow, one node of three or two of five step down in that time, and their uncommitted entries are sent again.

**Still open,** found by an independent tester (a model): a second congested leader within the ten minutes stays, because the first still counts as unhealthy
(`TestOpenBugSecondCongestedLeaderStays`). An attempt required only one healthy follower in a majority of ready ones. It passed that case in the simulation, but
`TestUniformlyCongestedUplinksSettleOnALeader` then failed, and the median alert of the tester's script still took over 12 s. It was dropped.

## A peer copies a ledger with an undetected memory error (open)

**Found by** a review of the documented limits (a model).

**How it shows.** One bit of a limit is flipped on one node, and no result shows it yet. A peer with an empty disk copies that node's checkpoint. At the next
over-commit the two outvote the third node, which copies their state too. Further over-commits read `clear`.

**Cause.** [Digests cover results, not memory](../confirmed-checkpoints.md).

**Fix.** None was built. It needs a digest of the whole ledger that the nodes compare at an agreed step before a copy. An experiment with 600 binds and unbinds gave
equal files for 1 and 4 shards and across reloads. But the format allows equal ledgers to differ in their order, and a digest that differed between healthy nodes
would dispute their cluster. Each node also writes its files at steps of its own, so no peer has the state to compare with; that needs a change of the protocol.

**Test.** `TestOpenBugCopiedMemoryErrorHidesAViolation`, an expected failure.

## A cell of one dropped a damaged last frame silently

**Found by:** a review of the documents (by a model); an independent tester (a model) reproduced it.

**How it showed:** after a flipped bit or a zeroed block at the end of the log, and a reboot, acknowledged actions were gone with no error.

**Cause:** an invalid last frame looks like a torn write, and the restart proof does not outlive a reboot.

**Fix:** the only voter syncs its record count to `log/SYNCED` after each frame and before it acknowledges. A shorter log is damage, and the
node stops with an error. A trailer in the segment was rejected, because it shares a block with the frame.

**Test:** `TestCellOfOneRefusesADamagedLastFrame`.

**Cost:** a cell of one syncs twice for each write; not measured. Larger cells are unaffected.

## A node crashed when a store could not be opened

**Found by** an independent tester (a model), twice, with a lowered limit on file descriptors.

**How it showed.** Pebble panicked with "element has outstanding references" or "integer divide by zero" while the node reopened its block store. No data was lost.

**Cause.** `pebble.Open` (2.1.7) can start a compaction before it writes its options file. If that write fails, it frees the file cache under the running compaction.
It also leaves the timer of its scheduler running.

**Fix.** The store has a scheduler without a timer, which grants no compaction until `Open` has succeeded.

**Test.** `TestFailedOpenLeavesNoCompaction`, which gave the second panic, and `TestCompactionStartsAfterOpen`.

**Cost.** Pebble exports that scheduler only under a name for tests, so an update of Pebble may need another one.

## The first node of a grown cell served alone with an old disk and its old `--peers`

**Found by:** an independent tester (a model).

**How it showed:** with a disk from before the growth and only itself in `--peers`, the node led at once, and could acknowledge actions
until a peer reached it. It then exited, and those actions were lost.

**Cause:** a recovery round without known peers was complete immediately.

**Fix:** such a round lasts 2 s. The other members send their membership to a member that they do not hear, so the node learns of them,
starts a round that needs their reports, and rejoins.

**Test:** `TestFounderWithOldDiskAndOldPeersWaitsForTheGrownCell`.

**Cost:** a cell of one with `--peers` starts 2 s later after a reboot. A process restart with a restart proof does not wait.

**Still open:** no peer reaches the node within 2 s (`TestOpenBugIsolatedFounderWithOldDiskServesAlone`), or it has no `--peers` at all.
Its disk, flags and messages then equal those of a rebooted cell of one, which has to serve, so no rule on that node can tell them apart.

## A node that was frozen with its clock called old state current (partly open)

**Found by** a review of the documented limits (a model). It was not shown on a real virtual machine.

**How it showed.** After the freeze, the node's proofs look less than a second old, so it calls clusters `current` at their versions from before.

**Cause.** The status trusted the age of a proof. No local clock shows such a pause.

**Fix.** `/v1/status` waits until a ReadIndex of the control log from after the request is published, or until the earlier proofs have expired.

**Test.** `TestStatusTrustsNoProofFromBeforeTheRequest`.

**Cost.** A status takes a round trip to a majority, which concurrent requests share, and up to a second just after a loss of the leader or the quorum.

**Still open.** Heartbeats and the proofs of the action logs are dated by the same clock. So a source that stopped during the freeze reads `current` for up to 5 s,
and a cluster that no node has evaluated meanwhile for up to 1 s. Metrics do not wait. Excluding the first needs a heartbeat from after each request, and the second
would make every status wait for a stalled log. `TestOpenBugSourceThatStopsDuringAFreezeReadsCurrent` is the expected failure.

## The first node of a grown cell served alone

**Found by:** an independent tester (a model).

**How it showed:** in a cell that grew from one node, that node led alone after its disk was lost or rolled back, and acknowledged actions
that its peers never got. The rewrite of the core had closed the first start with an empty disk, but not a reboot or a partition during the
catch-up that follows. With a disk from before the growth it exited, and advised a command line that splits the cell. A node that restarted
during its catch-up, after all founders had been replaced, never rejoined.

**Cause:** a log that is being replayed starts with the cell's first membership. A round took its voters from that, so it was complete
without any peer, and dropped the vote floor. The newest membership was kept in memory only.

**Fix:** the newest membership is stored. The only voter of a log needs the reports of that membership's voters and of `--peers`. An
unproven log of a cell of one asks its peers for 3 s before it is refused. A sole leader that hears of a later membership exits.

**Test:** `grown_cell_test.go` of package `replica`.

**Cost:** the node state has a new field. Speed: not measured.

## A leader with slow links, or links that drop large packets, was never replaced

**Found by:** an independent tester (a model).

**How it showed:** with 0.7 s of delay each way, or an MTU black hole, on one node, an intact majority alerted seconds late or not at all,
with no warning.

**Cause:** a link was judged only by the interval between small heartbeats.

**Fix:** heartbeats echo a tick, which gives the round trip, and a 10 KiB message tests the lane of the entries. Impaired links give a
warning and do not count for a node's health. A leader with a majority only over such links steps down. A first version had one limit for
both sides, and left a uniformly slow cell without a leader; a successor's links must now meet half of the limits.

**Test:** `TestLeaderWithImpairedLinksIsReplaced`, `TestUniformlySlowLinksKeepTheLeader`.

**Cost:** three more fields in a heartbeat, and 40 KiB/s to each peer.

## A node without quorum answered clear

**Found by** an independent tester (a model).

**How it showed.** The majority had recorded a source fault in a range. A node that was cut off still read it as `clear`, and listed its verdicts without the new one.

**Cause.** The server took a checked range for final.

**Fix.** A list of verdicts, and a window other than `unchecked`, need the same confirmation by a majority as the other reads.

**Test.** `TestReadWithoutProofFailsUnlessItsAnswerIsFinal`.

**Cost.** One shared round trip for each such read. Without quorum they get 503.

## A leader stepped down at every stall of its majority

**Found by** CI on a busy machine: `LiveDamage-3` twice, and `TwoOfFiveDown-5` once, got 503 for a read of verdicts while no fault was active, and `LostHistory-3` once timed out.

**How it showed.** `LiveDamage-3` and `LostHistory-3` failed in the same places at CI's 30,000 actions/s with a load average of 130 on 32 cores. Silences of 100 to 400 ms left every node without
a proof of quorum for 1 to 4 s, about 20 times in each run. The control log reached term 51.

**Cause.** Recurring stalls are meant to [lengthen the election timeout](../elections.md). A leader did not profit from that, for two reasons:

- It counted only the stalls of leaders, so a sole leader counted none, and stepped down after 90 ms without its majority.
- The Raft library's own quorum check always used the configured timeout.

**Fix.** A node that follows no leader counts its majority's silences as stalls. The library is ticked more slowly while the timeout is raised. Without recurring stalls nothing changes.

**Test.** `TestLeaderOutlastsRepeatedStallsOfItsMajority`. The same two scenarios, at a load average of 150, reached terms 22 and 24.

**Cost.** During recurring stalls, a leader that hears nobody steps down after up to 450 ms, and a failed transfer holds back proposals for as long.

**A bug of that fix,** found by an independent tester (a model): a follower counted one stall of the whole network twice, as its majority's and as its leader's, and the next failover took 500 ms.
Such a pair now counts once (`TestOneLongStallOfTheNetworkDoesNotSlowAFailover`).

**What remains.** At that load both scenarios still failed. Silences then exceed the longest timeout of 450 ms, so the cell does lose its quorum, and 503 is the promised reply. The tests allow none.
The suite therefore needs a machine that runs little else. No run had a wrong verdict.

The missing verdicts in the failure of `LostHistory-3` are not lost. After a failed step the test waits only 12 s, while sources are still sending snapshots. The same actions, without faults
and with the full wait, all got their verdicts.

## While a node loaded its checkpoint, its status omitted the later entries

**Found by** an independent tester (a model).

**How it showed.** It had checked version 200, and after a restart said "unchecked up to 1" for 0.7 s.

**Cause.** The committed entries were read for the status only if there was no checkpoint.

**Fix.** They are read from the position of the checkpoint, until the pipeline runs.

**Test.** `TestNodeThatLoadsItsCheckpointReportsTheLaterEntries`.

**Cost.** A starting node reads some of those entries twice.

**The first fix was incomplete,** as an independent tester (a model) showed with the same script: the API answered before the log was read. Reading the code
found three more cases. The read ended when the pipeline started, before that had reached the entries. It left out the input that a checkpoint carries, and
the versions that wait behind a gap in a cluster's file.

**Second fix.** The API is served once the log is read. A version counts until the pipeline has read its entry. The carried input is read too, and a file's
header has `highest_versions`. `TestEveryStatusAfterARestartHasTheVersionsOnDisk` shows it. The first reply, also of `/healthz`, waits for one read of the log
after the checkpoint.

The first fix also [listed deleted clusters](other.md#a-node-that-restarted-without-quorum-listed-a-deleted-cluster).

## A pod whose `spec.nodeName` was set by mutating admission paged at its creation

**Found by** an independent tester (a model), on a real API server.

**Symptom.** An admission policy set `nodeName`, and the kubelet rejected the pod. Its creation was a critical `node-overcommit`.

**Cause.** Admission runs after the field manager, so no manager owns the field. The object then equals a scheduled pod whose conditions were erased, which is charged.

**Fix.** A binding never creates a pod. So the mapper retains that a pod was created with an unowned `nodeName`, until the kubelet admits or rejects it.

**Remaining.** An agent that has not seen the creation cannot tell the two apart, and charges the pod. After its admission, the pod's host ports and its place in a snapshot are blamed on a scheduler.
Retaining the fact for the pod's whole life would fill the lease.

**Test.** `mutated-pods.txt` of `TestScripts` in `internal/source/kube/adapters`. Both scripts fail without the fix. `TestOpenBugs` has the host port as an expected failure.

**Cost.** Nine bytes of the lease for each such pod that waits for its kubelet. From about 155 of them there is a coverage gap, and beyond 170 a pod is charged at its creation.

## A new leader ignored Retry-After

**Found by** an independent tester (a model).

**How it showed.** A webhook answered 429 with `Retry-After: 600`, and the leader stopped. The next request came within a second.

**Cause.** The pause was kept in one process.

**Fix.** The end of the pause is committed with the cursor, and a new leader obeys it. A watchdog webhook has no cursor, and a node without quorum
still reports its outage.

**Tests.** `TestNewLeaderObeysRetryAfter`.

**Cost.** At most one commit for each pause. A restart no longer ends a pause; a change of the receiver's settings does.

## A member change without effect did not cancel a delayed request

**Found by:** the authors of the membership code (models), who listed it as open.

**How it showed:** a `members remove` was delayed and given up. A later `members add` of the same node succeeded, because it was still a
member. The removal then applied.

**Cause:** a change without effect left the membership version as it was, so the delayed request still matched it.

**Fix:** such a request commits the same members under the next version, if it names the current one. A repetition with an older version
still succeeds without a change.

**Test:** `TestChangeWithoutEffectCancelsADelayedRequest`.

**Cost:** `membership_version` can rise without a change of members.

## An unreadable segment or one wrong `--shards` kept a node down

**Found by:** an independent tester (a model).

**How it showed:** a node of three exited at each start if a log segment gave EIO. An empty replacement that had started once with a wrong
`--shards` refused the right value too.

**Cause:** a read error at the start is fatal. A node writes a frame with its group count before it has a cell.

**Fix:** a log with another group count is discarded if it has never had a cell. The read error is still fatal, and its message now gives
the remedy. An attempt to treat EIO as damage was undone: an independent tester (a model) showed that one transient error then deleted an
intact log, and on every node the whole cell's data.

**Test:** `TestWrongGroupCountDoesNotStickToAnEmptyDisk`, `TestTransientReadErrorKeepsTheLog`.

**Cost:** after a lasting read error, an operator must empty the data directory.

**Still open:** a node cannot tell a lasting EIO from an outage of shared storage, so no local rule may discard its log. That is safe only while the other nodes
have a quorum without it. Asking them needs the membership and the cell's identity, which are in the unreadable log. A start without a log, which asks the
addresses in `--peers`, is possible but was not built. The node loses no data and gives no answer meanwhile.

## A silence that got 503 applies when the quorum returns

- **Found by** an independent tester (a model). Open.
- **Symptom.** All nodes were partitioned just after the leader had appended a silence. The operator got 503. The entry committed 20 s later, in 4 of 6 runs, and muted the next breach. A closure behaves alike.
- **Cause.** `applyOperation` measures a request's age by the times of the entries before it. No entry commits during the outage.
- **No fix was found.** The leader may have committed that entry and replied 200 just before the partition. The other nodes' logs are the same in both histories, so a new leader that discards
  the entry for its age would also discard an acknowledged one. A second, confirming entry has the same problem itself. No code was changed.
- **What holds.** The operation is ordered before every later entry, so the first list that a node with quorum returns shows whether it applied.
- **Test.** `TestOpenBugOperationCommitsAfterALossOfQuorum` is the expected failure.

What remained is taken up in [requests-and-their-history.md](../requests-and-their-history.md).

## Brief losses of quorum kept an unchecked cluster from paging

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A cluster had a gap, and the cell lost its quorum for 2 s every 40 s. Nothing paged in 200 s.

**Cause.** The timer of a cluster was forgotten whenever its reason was `no-quorum` or `catching-up`.

**Fix.** The timer runs until the cluster is current. Only the newest outage is left out of it, since the backlog after one long outage would
otherwise page for every cluster at once.

**Tests.** `TestLossOfQuorumDoesNotRestartUncheckedTimer`.

**Cost.** None.

## `recover` revoked the only copy, and kept a peer with another history

**Found by:** an independent tester (a model), and a review of the documents (by a model).

**How it showed:** on an intact node, `recover` lost an acknowledged action, because the peer that had answered had lost its disk. In a cell
of five it kept a connected peer with a full disk, whose committed entries then made healthy nodes panic.

**Cause:** the override counted every report alike, revoked only unreachable peers, and dropped all vote floors.

**Fix:** an intact node refuses the override while a peer reports lost writes. A peer that answers no probe is awaited even if it sends
heartbeats. Every member without a report, or with a log beyond the remaining voters', is revoked. The floors are lowered to the highest
remaining log, not dropped.

**Test:** `forced_recovery_test.go` of package `replica`.

**Cost:** with two damaged nodes of three, `recover` must run on both, the emptied one first.

## `recover` revived a deleted cluster, whose violations read `clear`

**Found by** an independent tester (a model).

**How it showed.** The surviving node had the deletion in its control log, and only a part of the cluster's action log. The cluster returned without verdicts, and a window with a violation read `clear`.

**Cause.** The deletion had emptied the verdict store, and the dispute covered only the versions after the remaining input.

**Fix.** A dispute of an epoch that the store lacks starts at version 1.

**Test.** `TestClusterThatARecoveryRevivesIsUnchecked`.

**Cost.** None.

That left [repeated alerts](other.md#a-cluster-that-recover-had-revived-repeated-its-alerts).

## A webhook that keeps refusing a loss of quorum never gets its end

- **Found by** an independent tester (a model). **Open;** no code was tried.
- **Symptom.** A receiver answers 502 to `node.quorum_lost`, and 409 to each repeat. It gets no `node.quorum_restored`.
- **Cause.** The [retry of a refused loss](#a-refused-nodequorum_lost-was-not-retried-once-the-quorum-was-back) precedes its end. That fix stays, because a receiver that is merely down missed the outage without it.
- **Test.** The expected failure `refused_quorum_loss_blocks_its_end.py`.

What remained is taken up in [outages-outside-the-log.md](../outages-outside-the-log.md).

## A refused `node.quorum_lost` was not retried once the quorum was back

**Found by** an independent tester (a model).

**How it showed.** A webhook that was unavailable for as long as the quorum got only `node.quorum_restored`.

**Cause.** A node records an outage as reported before the reply, and afterwards sent only its end.

**Fix.** A webhook's sender keeps the last start that was not accepted, and sends it before that outage's end.

**Test.** `TestRefusedStartOfAnOutagePrecedesItsEnd`.

**Cost.** Such a page arrives after the outage, and its end waits for it.

**Still open.** The sender keeps one start, in memory, so a restart or a further outage drops it. An Alertmanager gets only the end. A fix would store each acceptance in the file of outages,
and was not tried. `TestOpenBugOnlyTheLastRefusedOutageIsPaged` is the expected failure.

What remained is taken up in [outages-outside-the-log.md](../outages-outside-the-log.md).

## A repeated forced recovery revokes the only intact node

**Found by** CI, and diagnosed by an independent reviewer (a model).

**How it showed.** Two nodes of three had lost their disks. Both got a request to force their recovery, and one a second request 50 ms later. The third node, which ran and had the only log, was revoked,
and the cell continued without its data.

**Cause.** The first request accepts the loss, and the node then waits for its peers' reports, and next for their entries. A request ended whichever wait it met, however new. Its revision named no wait.

**Fix.**

- A node that has found a majority's loss, or whose recovery was forced, revokes no peer until it has caught up. This does not depend on timing.
- The revision names the node and the wait. The command takes it from the status that it reports, and does not retry with another.
- A peer is revoked only after the same wait has lasted 1 s, so a request right after a start spares the running peers. The client retries meanwhile.

A first request to a node that has waited 1 s for a peer still revokes that peer, which is the command's purpose.

**Tests.** `TestRepeatedRecoveryKeepsTheIntactPeer`, `TestPeerThatFailsAfterAMajorityLossIsRevokedOnlyAfterARestart`, `TestForcedRecoveryKeepsAPeerThatWasJustProbed` and
`TestRecoveryRevisionEndsOnlyItsOwnWait`. `TestRecoveredDirectoryRegainsTheFleetConfiguration` repeats its requests again.

**Cost.** The command can take 1 s longer. Giving up a second peer during one recovery needs a restart of the waiting node. The status has the field `recovery_revision`.

## A restarting node answered for a fleet without its added cells

- **Found by** an independent tester (a model).
- **Symptom.** For about 0.2 s the fleet read `current` and had no alerts.
- **Cause.** Until its state is loaded, a node's cell map is the seed file.
- **Fix.** Fleet queries get 503 while the node loads its state, or is not ready although its cell is. In the other cases the answer names its cell as unavailable.
- **Test.** `TestNodeThatLagsBehindItsCellAnswersNoFleetQuery`.
- **Cost.** Clients ask another node for that time.

## A malformed configuration killed the node

- **Found by** an independent tester (a model).
- **Symptom.** `PUT /v1/config` ran the node out of memory with 6,000 entries that lacked their list dashes, or 14,000 that merged an anchor of 100 KB.
- **Cause.** The decoder builds an error for each pair of equal keys, and aliases were expanded before any size check.
- **Fix.** A linear pass first refuses a repeated key, a mapping of over 4,096 keys, an anchor that contains itself, and an expansion beyond 4 MiB.
- **Test.** `TestDocumentThatIsCostlyToDecodeIsRefused`.
- **Cost.** Those two limits are new.

## A congested leader returned, or its successor stayed

**Cause.** The peers saw only that a node was unhealthy, not why. So the preferred node got the groups back after its ten minutes, and a second congested leader
counted the first as a follower that cannot keep up.

**Fix.** The padding notice states whether its sender has stepped down for congestion. A healthy leader gives such a node no group, and counts it as a sound follower.
The [earlier attempt](#a-leader-whose-uplink-was-slower-than-the-load-was-never-replaced) counted every ready follower, also one with a slow disk or link.

**Test.** `TestCongestedPreferredNodeLeadsAgainOnlyAfterAFailure` and `TestSecondCongestedLeaderIsReplaced`, in the simulation. Real nodes were not measured.

**Cost.** If all uplinks are too slow, every node but the last steps down once in ten minutes. A node whose uplink has recovered leads again only after a failure or its restart.

## A frozen node learns the length of the freeze from its peers

**Cause.** [No local clock shows such a pause](#a-node-that-was-frozen-with-its-clock-called-old-state-current-partly-open), but the tick count in a peer's heartbeat does.

**Fix.** A heartbeat echoes a tick of its recipient, so it was sent between that tick and its arrival. That bounds the offset of the peer's ticks from the local clock from both sides.
Ticks are never early, so the offset can only fall. If a lower bound exceeds an earlier upper bound, the local clock has stopped, and the node adds the difference to it.
Proofs, heartbeats and leases then age as after any other pause, with no special case.

| Rejected | Why |
|---|---|
| Compare consecutive heartbeats | The backlog after a freeze arrives one tick at a time, and so does that of a partition. |
| Compare wall clocks | They may jump, and their reports come only ten times a second. |
| Assume equal tick intervals | `--election-timeout` differs while it is being changed. The padding notice now states the interval. |

**Test.** `TestSourceThatStopsDuringAFreezeReadsSilent` and `TestDelaysPausesAndRestartsAdvanceNoClock`, in the simulation. No real virtual machine was frozen.

**Limit.** If every node of a cell is frozen with its clock, as the only node of a cell of one, no part of the cell has a clock that ran. Its input equals that of a history without the freeze. The product does not state that doubt, so this remains a known issue.

## A node with an unreadable segment repairs itself

**Cause.** [Only the peers know](#an-unreadable-segment-or-one-wrong---shards-kept-a-node-down) whether a log is dispensable, and the node could not ask them without it.

**Fix.** It starts with a log in memory, and probes the nodes in `--peers`. It answers no probe, so it never counts as an empty disk. Once every other voter
has reported an intact log, it discards its own and joins as an empty disk does. Otherwise it exits after 10 s, with its log and its restart proof unchanged.
Moving the log aside at once was rejected: the new incarnation would void the restart proof, and a transient error would then keep the node down while a peer is.

**Test.** `unreadable_log_test.go` in `internal/raftlog/replica`, and `TestNodeWithAnUnreadableSegmentServesAgain`.

**Cost.** A transient error at the start of one node makes it copy the logs again.

## Every pod of the chart mounts all keys (open)

A mount with `subPathExpr` would give each pod only its own key, but Kubernetes never updates such a mount, so a renewed certificate would not be reloaded.
A StatefulSet for each node would rename the pods of a running cell. Neither was built. `TestOpenBugEveryNodeMountsAllKeys` is the expected failure.

## Large requests multiplied the heap

The headroom for a heap with many pointers was meant for thousands of clusters. Decoded requests of 20 MB have as many pointers, so a node with one cluster peaked at 2.9 GiB, where release 0.2.0 had 1.6 GiB and a build without that headroom 1.3 GiB.
That stayed within `--memory-limit`, but two reproducers cap the process at 3 GiB with `RLIMIT_DATA`, which the node does not read. Only a node with 128 or more epochs now gets that headroom, and both hold.
A third reproducer with the same cap still ends a node on 32 cores, and also one of release 0.2.0: the ordinary headroom of 112 MiB for each core exceeds the cap. It holds with `GOMAXPROCS=8`.
