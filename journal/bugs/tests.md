# Bugs of tests and benchmarks

## The short fault suite failed on a busy machine

- **Found by** CI, on a machine with other work and load averages of 85 to 200.
- **Symptom.** In `Kill-3`, `HungDisk-3` and `TestMigration/Kill-3`, a source still had a backlog after two minutes. `LiveDamage-3` got a 503. All passed without the other work.
- **Cause.** The 503 was reproduced under overload, as a real loss of quorum. For the backlogs, a lack of CPU is inferred: each scenario sends 30,000 actions a second, whatever else runs.
- **Change.** `.ci/run` compiles the linter and the newest API server before the suite starts, instead of beside it. No scenario, limit or load changed.
- **Remains.** The suite can still fail on a machine that other work saturates.
- **Cost.** CI takes longer by those builds.

## Fault tests that were loosened, or that CI never ran

A review of the documents (by a model) listed them. A model that had written none of the changes then compared each fault test of release 0.1.0 with its
rewritten form. The limits, rates and fault durations of `test/faults` were unchanged, and the history checker had only gained checks.

### Changes since release 0.1.0

| Change | Judgement | Action |
|---|---|---|
| Faults hit the leader's successor instead of a shard leader | One node now leads every log, and each fault still hits it. But `Membership` replaced a dead follower: weaker. | `Membership` kills the leader |
| The next fault waits until a node has fetched its history | As strict. In 0.1.0 a ready node had its history, and `EveryDiskReplaced` kills during the fetch. | |
| Eight broken builds instead of five, with other substitutions | The same defects and expected errors, judged by reading | CI checks that the substitutions match the source |
| `TestFaultsEndInRightVerdictsOrLostWindow` allows `node-overcommit` | The old test was wrong: kube-scheduler can over-commit after a kill of the API server. The alerts must equal a replay of etcd's writes, and one is injected. An alert on a snapshot needs an over-committed node, but its name is not compared. | |
| `TestMovesUnderLoadAndCrashes` accepts any higher generation | A crash can now cancel a move, but this also hid a cancellation without a fault: weaker. | Exact without a fault; otherwise two for each cancellation |
| The simulation draws one of two fleets | Only about half of the 12 seeds still had the old fleet: weaker. | `TestRandomFaults` has 24 seeds. The smaller tests keep theirs. |
| The simulation accepts "not fetched" | As strict: only from a node that is not serving, and never at the end | |
| The simulation's latency test has other segment sizes and victims | Stricter: the same limits, and each fault also hits the leader | |
| `harness.PauseNode` waits for the stopped state | Right, since SIGSTOP is asynchronous. Only a benchmark and the fault suite, which sleeps afterwards, call `Node.Pause` directly. | |

### Changes before release 0.1.0

| Change | Judgement | Action |
|---|---|---|
| A lost window may be listed before the chain passes it | The old check was wrong, but the new one accepted it from a snapshot's first part | A version counts as sent with its last part |
| The next fault waits 0.5 s more, and for the readers | Right for limits that hold for one fault. A reader's delay after a restart remains unbounded. Less load makes a broken build harder to detect. | |
| The damaged sender was tested only when idle | Weaker | `TestDamagedCheckpointsOfBusyPeersAreNotInstalled` |
| A restored alert may change `seq` and `raised_at` | Both come from the control entry that commits the alert, which a backup under load can lack. The exemption also covered committed alerts: weaker. | Only an alert that is raised again, in a new `generation`, may differ. Another model wrote this, and the review accepted it. |

### CI

- The real trace and the race detector (for `client` and `internal`) were already in CI.
- The short fault suite now runs with `-secure`, and with six more scenarios, three at a time instead of two. It still checks no latency on real processes.
- `TestCatchUp` and `TestLongRuns` passed without a scenario. They now skip, and an empty selection fails.
- The fixes of the rules broke `TestMigration`: its ground truth expected today's verdicts from release 0.1.0. Its assertions are unchanged, but the migration
  runs omit the bug `capacity-doubled`, and the one with lost windows omits three more. `TestMigrationKeepsStoredVerdicts` covers such actions against the release itself.
  It failed with the checks of `Settings.IsLegacy` removed from any one of eight files of the ledger. It did not notice their removal from `router/objects.go`.
- `SlowDisk` failed in one of two runs, at a load average of about 300 on 32 cores: a node replied 503 to the final read. The cause was not established, and the test is unchanged.

### Changes since release 0.2.0

A model that had written none of the changes read the changes to existing tests, their data and the CI targets from `638c78a` to `e26774a`. It read only part
of the changes to the reference model in `test/model` and to the adapters' `open-bugs.txt`, and did not review new tests. It ran the tests that it changed, and not the fault suite or the simulation.
No limit, rate, fault duration or seed changed in `test/faults`, `test/simulation` or `internal/raftlog`.

| Change | Judgement | Action |
|---|---|---|
| The compatibility tests ignored every `capacity-withdrawn` finding, and every `existing-conditions` incident of one cluster | Weaker. The activation of feature version 3 adds only two findings and one incident. | Only those three are ignored, once each |
| Every simulated cell of `internal/cell/node` started just after a tick | A change of timing for all its fault tests, which only `TestNewLeaderCopiesTheConfigurationToAStalledLog` needs. That test requires a stall of 1 s, but the leader transfers the log after 0.93 to 1.02 s, depending on the phase of the tick. Release 0.2.0 took 0.93 to 1.05 s at the same ten phases, so this hid no regression. | The fixture waits 6 s again. Only that test aligns its start. |
| `TestCellKeepsCheckingWithoutTheDirectory` waited for a grant before it killed the directory | Weaker, since a grant needs no other cell. That a new cluster now gets 503 is documented. | The wait is removed; 3 of 3 runs passed |
| `TestCellIsAddedWhileANodeOfTheDirectoryIsPartitioned` was deleted with the check of the cell map files | Weaker: the addition must still succeed | Restored without that check |
| `TestNodeThatHasYetToApplyItsAdditionReportsALostQuorum` was deleted | Weaker: the node must still page | Restored unchanged |
| `TestConfirmationHoldsForOneInstanceOfOneCell` accepted any error with "waits for" | Weaker | It expects the message of each case |
| Three scripts of `storage.txt` got `needs-history` | They expect `probable-erasure` now, which an agent that attaches later cannot know. They lose the runs with a late attachment, and fail with them. | None. Those runs would need their own expectations. |
| `TestFirstCellMapIsConfirmedAtACellWithAnUnlistedCluster` waits before its backup | Right: without the wait, the backup named no cell in 1 of 3 runs, and `--replace` refused it as documented | |
| `restoreAtNewAddresses` waits for a grant before its backup | Narrower: these tests no longer restore a backup from before the first grant. One of them passed 3 of 3 runs without the wait, which does not show that any backup was that early. | None |
| `TestOnlyTheInstanceAtTheListedServersIsConfirmed` expects that the original is replaced, not that it waits for the directory | As strict: the former message is transient, and the new one is final | |
| The simulated fleet runs `cells init` and the tasks of the real service | The same faults, deadline and final checks. The order of random draws has changed, so a seed gives another history. | |
| The heartbeats of the node tests have a time | As strict. `TestHeartbeatWithoutTimeEndsASilenceOnlyWithASuccessor` covers those without one. | |
| Tests of inferred trial restores, of settings that differ between cells, and of the former reconstruction and conversion probe were deleted | Their mechanisms are gone. Tests of `--trial`, of the configuration's digest, of the backfill and of failed kinds replace them. They were matched by subject, not case by case. | |
| `safe` became `unchecked` for replaced hardware and inferred erasures, and the restore tests pass `--replace` | Documented behavior, with expectations that are as exact | |
| A script of `cards.txt` expects two findings for one over-committed Koordinator card | As exact: `gpu-core` and the documented `gpu-core-of-pods` | |
| The simulator's ground truth skips four conformance cases more | All four are new | |
| `make test` omits `test/cells`, `test/model` and `test/simulation` | CI runs them in `make test-long` | |
| A successor with another mapping must lose no window, and a script of a known bug fails if it has no result | Stricter | |

### Two commits before release 0.2.0

| Commit | Judgement |
|---|---|
| `3ea8b3f` lets a status omit an acknowledged cluster before an upgrade starts | Accepted. It exempts only replies that end before the first node of this build starts, so only those of release 0.1.0. Other scenarios exempt nothing, and a unit test checks the boundary. The failure behind it was never reproduced. |
| `0d3b29b` expects one alert instead of none after the snapshot with unallocated claims | Accepted. `docs/reference/rules.md` says that a snapshot breaks `unallocated-claim`. The count is still exact on every node, and the workload and the memory limit are unchanged. |

## The model kept the wrong UUID of two equal entries

**Found by** `TestRepeatedChangesMatchModel/claims`, with `-rapid.seed=43076`.

**Symptom.** The ledger had a `device-conflict` finding that the model lacked.

**Cause.** The model was wrong. One transaction gave an entry a new UUID, and then resized an older entry on that device, with the former UUID, so that both were equal. A later `allocate` kept one. The model ordered the UUIDs by version, and broke the tie by the age of the entries. As separate actions, the same changes make both the model and the ledger drop the resized entry's UUID, and [a transaction](../../docs/reference/ledger.md#transactions) applies its changes as separate actions would be.

**Fix.** `sortIdentities` breaks the tie against the entry that the last `allocate` added or resized. The ledger is unchanged.

**Test.** `TestResizedEntryIsNewerThanEqualEntryOfSameVersion` in `test/model`. Without the fix, only the model's verdict after the transaction fails.

**Cost.** None.

## The test of placement failed once under injected stalls

- **Found by** a developer (a model), in 1 of 30 runs with random pauses of the processes, and none of 28 without. **Not fixed.**
- **Symptom.** `TestNewClustersGoToTheirPinOrTheLeastLoadedCell` found 5 and 1 clusters in two cells instead of 3 and 3.
- **Likely cause,** from reading: `ListLoads` omits a cell for `loadRetryInterval` after it has missed the timeout of a second. That is intended, and the test assumes that every cell answers.

## The race detector crashed in a test of the client

- **Found by** CI, once.
- **Symptom.** `TestBacklogCrossesASlowLink` ended with SIGSEGV on a system stack inside its `synctest` bubble, with no Go frame.
- **Likely cause.** The timers of a bubble share one context of the race detector, and a goroutine that receives from an expired timer runs it on its own thread. With Go 1.26.8, a bubble of eight goroutines that only sleep and receive from `time.After(0)` crashed in 13 of 200 runs on 32 threads, and in 0 of 200 on one. No test of this project crashed again in repeated runs.
- **Fix.** The test runs with `GOMAXPROCS` 1. Its workload and its limit, which is in virtual time, are unchanged. The bubbles of the load generator, the agent and the prover also have several goroutines with timers, so `test/bubble` does the same for them in a race build.
- **Cost.** Those goroutines no longer run in parallel under the race detector, which still reports their unordered accesses.

## A memory test failed under the race detector

- **Found by** CI.
- **Symptom.** `TestClustersShareTheMemoryOfPinnedLimits` measured 74 MB against 8, but only as the first test of a process.
- **Cause.** With the race detector, the first ledger allocates the shared region of all ledgers in the Go heap.
- **Fix.** The test creates one ledger before it measures. Its limit and workload are unchanged.
- **Cost.** None.

## A test forced a recovery before every node had started

- **Found by** CI.
- **Symptom.** In `TestRecoveredDirectoryRegainsTheFleetConfiguration` the intact node exited, so the cell never had three ready nodes.
- **Cause.** The test forced the recovery 7 ms after a node's start, before that node had heard from the intact one. The cell then revoked it, as documented.
- **Fix.** The test first waits until both erased nodes report their lost writes. Its checks are unchanged.
- **Cost.** None.

**CI showed it again** on a busy machine: the test repeated the request until each node was ready, and a second request revoked the intact node. That was [a bug of the node](nodes.md#a-repeated-forced-recovery-revokes-the-only-intact-node).

## Tests failed after a short stall

**Found by** the developer who repeated the tests while their processes got SIGSTOP for up to 0.5 s at random times. The first row had failed on a busy machine.

| Test | Cause | Replacement | Failures under stalls |
|---|---|---|---|
| `TestKindIsUnreadableWhileItsConversionWebhookFails` | A list that takes more than 2 s leaves its result to the next discovery, by design | Repeats only a discovery that took that long | Not reproduced |
| `TestConsoleIsAllClearOnlyIfNothingStandsOrIsUnchecked` | A log write of 250 ms causes the warning "the disk is slow", which rightly prevents the all-clear | Checks a view without warnings, so a warning cannot satisfy its negative cases either | 25 of 400 before, 0 of 400 after |

**Cost.** None: the product is unchanged.

## Review of the tests that changed with the work on speed

**Found by** a reader who had written none of the changes, and compared each changed test with its earlier form.

| Test | What had changed | Now |
|---|---|---|
| `TestBenchmarkVerifiesALocalCell` | Its agents ran in further processes | Its earlier workload, and a second test for those processes |
| `TestAlertQueriesMatchLinearScan` | It activated feature version 4 after 150 results, so no later block or partition had the earlier form | Its earlier workload, and a second test with the activation |
| `TestPacerSharesItsRateAmongTheSources` | Its last two cases ran under contention | Its earlier cases, and then that one |
| `TestNewClustersGoToTheirPinOrTheLeastLoadedCell` | It had lost its wait after the addition of a cell | Its earlier timing. It still accepts another owner if the home cell logs a missing load. |
| `TestHoldersAndUsageSpanAMove`, `TestClaimsAreUncertainDuringLostCoverage` | They accepted any reported silence | They accept one only after more than 5 s |
| `TestRepeatedReliefNeverOverloadsATarget` | A target may now pass 75% by design, so its successor no longer excluded a cluster's return | The successor excludes that too. It passed 30,000 cases. |
| `TestSilentConnectionIsReplacedBeforeItsPingTimesOut` (new) | By reading, a stall of a second let the ping's timeout come first, and failed it | It repeats such an attempt |

**Accepted, because the product's behavior has changed:** a refused cluster keeps a second batch in flight (`TestActionsOfRefusedClusterWaitInTheSender`); a stale hub relays after 2 s, so `TestNodeWithoutAControlLeaderReportsNoQuorum` looks earlier;
the garbage collector's headroom has another formula; a lone stray action is retracted; `usage` reports silences, and it and `config test` exit with 3 for what they omit. The open bugs of own rules run at feature version 3.
The patterns of the broken builds follow rewritten source lines.

The two tests that replace a released agent then accepted a takeover after a reload of any cause. The next review has their present form.

**Cost.** None: the product is unchanged.

## Review of the tests that changed with the fixes of the known issues

**Found by** a reader who had written none of the changes, and compared each changed test, oracle and script with its earlier form. No released fixture was regenerated, and no limit, workload or seed of a fault test changed.

| Change | Judgement |
|---|---|
| `TestAgentOfRelease020IsReplacedWithoutLoss` | As strict as in release 0.3.0: an agent of 0.2.0 never logs the cause that excuses a takeover |
| `TestAgentOfRelease030IsReplacedWithoutLoss` | Accepted, though looser than its first form. It permits a takeover from a stalled agent that has logged a reload for changed inputs, since the released binary sends nothing meanwhile. It does not check that the two coincide. |
| The fault checker accepts `:at-TIME` in the key of a page | Documented behavior. TIME must equal `opened_at`, and all pages of an incident must now share one key. Only `TestOnlyAnActionThatMayBeResentHasATimedKey` checks which incidents get one. |
| The model has wider rules for stray actions, roles and local volumes | Documented behavior, still compared exactly |
| Lists of tenants and nodes are complete, a widened role alerts, and a KAI share without its label is only a finding | Documented behavior, with expectations that are as exact |
| The policy oracles tolerate no alert for an open sender, and draw invalid policies | Stricter. Admin policies no longer meet the block `0.0.0.0/0` in the comparison with netpol-analyzer, which models it as only Cilium does. |
| Two lines of `dialects.txt` have other policies | The former lines are in `feature-version-3.txt` |
| Two new tests of filters required only that a reply lacks a rule's name | An error satisfied them. They now require status 200. |

**Six mutants were outdated.** Five patterns no longer occurred exactly once, and one replacement did not compile, so `make simulation-mutants`, which CI does not run, would have failed. A test catches each of the six again. All other mutants and the broken builds match and compile; they were not run.

**Repetition.** The new process tests passed 10 of 10 runs each at a load average above 100 on 32 cores. Those of `test/cells`, `test/e2e` and `internal/cell/server` also passed 8 to 15 runs each while their processes got SIGSTOP for up to 1.2 s.

**Cost.** None: the product is unchanged.
