# Fault tests that were loosened, or that CI never ran

A review of the documents (by a model) listed them. A model that had written none of the changes then compared each fault test of release 0.1.0 with its
rewritten form. The limits, rates and fault durations of `test/faults` were unchanged, and the history checker had only gained checks.

## Changes since release 0.1.0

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

## Changes before release 0.1.0

| Change | Judgement | Action |
|---|---|---|
| A lost window may be listed before the chain passes it | The old check was wrong, but the new one accepted it from a snapshot's first part | A version counts as sent with its last part |
| The next fault waits 0.5 s more, and for the readers | Right for limits that hold for one fault. A reader's delay after a restart remains unbounded. Less load makes a broken build harder to detect. | |
| The damaged sender was tested only when idle | Weaker | `TestDamagedCheckpointsOfBusyPeersAreNotInstalled` |
| A restored alert may change `seq` and `raised_at` | Both come from the control entry that commits the alert, which a backup under load can lack. The exemption also covered committed alerts: weaker. | Only an alert that is raised again, in a new `generation`, may differ. Another model wrote this, and the review accepted it. |

## CI

- The real trace and the race detector (for `client` and `internal`) were already in CI.
- The short fault suite now runs with `-secure`, and with six more scenarios, three at a time instead of two. It still checks no latency on real processes.
- `TestCatchUp` and `TestLongRuns` passed without a scenario. They now skip, and an empty selection fails.
- The fixes of the rules broke `TestMigration`: its ground truth expected today's verdicts from release 0.1.0. Its assertions are unchanged, but the migration
  runs omit the bug `capacity-doubled`, and the one with lost windows omits three more. `TestMigrationKeepsStoredVerdicts` covers such actions against the release itself.
  It failed with the checks of `Settings.IsLegacy` removed from any one of eight files of the ledger. It did not notice their removal from `router/objects.go`.
- `SlowDisk` failed in one of two runs, at a load average of about 300 on 32 cores: a node replied 503 to the final read. The cause was not established, and the test is unchanged.

## Changes since release 0.2.0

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

## Two commits before release 0.2.0

| Commit | Judgement |
|---|---|
| `3ea8b3f` lets a status omit an acknowledged cluster before an upgrade starts | Accepted. It exempts only replies that end before the first node of this build starts, so only those of release 0.1.0. Other scenarios exempt nothing, and a unit test checks the boundary. The failure behind it was never reproduced. |
| `0d3b29b` expects one alert instead of none after the snapshot with unallocated claims | Accepted. `docs/rules.md` says that a snapshot breaks `unallocated-claim`. The count is still exact on every node, and the workload and the memory limit are unchanged. |
