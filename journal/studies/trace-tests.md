# Stateful trace tests

## Problem

The ledger is incremental, sharded and parallel, so most of its code keeps indexes in step. Conformance cases test the
situations that someone thought of. The others need an oracle that is written from the definitions of the [ledger](../../docs/reference/ledger.md)
and the [rules](../../docs/reference/rules.md), not from their implementation.

## The model

`test/model` stores only what those definitions call frozen or remembered: holds, frozen charges, last limits, baselines and
the namespaces already reported. Everything else is recomputed from all live objects before and after each action, with
`big.Int` sums. It was written before the ledger existed, and passed every conformance case and the recorded kube-scheduler
trace (11,969 actions, 43 violations) at its first run. That trace took it 125 s on a busy machine, about 100 actions/s, so the
fault suite uses the simulator's ground truth instead, and a test compares that with the model.

One part is not independent: repeated gap timeouts (`TimeOutGap`) were added to the model together with the product feature.
The withdrawal of a lost gap whose actions arrive after all follows `internal/evaluator`, because it had no definition then.

## Generating actions

| Choice | Effect |
|---|---|
| 2 to 4 names of each kind; amounts from 0 to 12, and near 2^63 | Random actions collide, and sums pass 2^64 |
| Four mixes of action kinds (pools, all, network, pods), one for each run | A narrow mix stays in one part of the ledger for long enough to reach its deep states |
| Snapshots list most of the 16 newest bodies, and a restated claim repeats earlier entries | Kept entries, and objects listed twice, are common |
| Half of the republishes list every device, with limits near the sum of a few charges | `capacity-inflated` rose from 6 in 300 runs to 12 in 150 |

## What it found

**A panic in the ledger.** A snapshot's `put_pool` turned a pending entry into a hold, a restated claim in the same snapshot
dropped that entry, and the conflict check then described the freed slot. The quick run of 300 histories passed. All six long
runs hit it, after 76 to 2,833 histories. rapid shrank it only to 35 actions in 45 s, because snapshots refer to earlier bodies
by position. Deleting lines and snapshot objects one at a time against `plimsoll check` reduced it to two snapshots.

**No wrong verdict.** After that fix:

| Test | Histories | Coverage |
|---|---|---|
| Ledger, `-rapid.steps 100` | 20,000 | The rarest rule, `capacity-inflated`, was broken 2,492 times |
| Evaluator and verdict store | 8,000 | 320,584 safe, 226,742 violating and 106,596 unchecked actions |

After the speed work, 10,000 further ledger histories and 4,000 evaluator histories passed with new seeds.

**A wrong guess in the test.** The first evaluator test gave the model several cuts' arrivals at once. With a stray action whose
`prev_version` skips a real one, the verdicts rightly depend on which cut brings which action. The model now evaluates after every
cut, and has its own notion of the snapshot barrier.

## Two baseline checkers

`go test -v -run Baseline ./test/model` runs one cluster of the `tiny` preset, seed 1, every bug on: 10,000 actions with 343
violations, 38 of them `counter-overcommit`. Each baseline is the model with one thing changed.

| Checker | Missed violations | False alerts |
|---|---|---|
| Version order and frozen charges | 0 | 0 |
| Prices held devices from the current inventory | 7, all `counter-overcommit` (18% of those) | 7 |
| Arrival order, each action delayed by up to 8 commit intervals | 33 | 1,180 |

We expected the inventory checker only to miss violations. It also raises alerts that the ground truth lacks (6
`counter-overcommit`, 1 `capacity-inflated`), because its `used` moves with every republish.

With arrival order, false alerts outnumber true ones by more than three to one: 303 `release-in-use`, 228 `node-overcommit`, 203
`unallocated-claim`, 199 `quota-exceeded`, 158 `device-conflict` and 115 `counter-overcommit` lead the list. The cluster is small
and full, so neighbouring actions often touch the same object. A larger cluster needs a longer delay for the same rate.
