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
