# Review of the code after the rewrite

The cell, the ledger, the rules and the adapters were rewritten after release 0.1.0, by several changes at once. This review asked whether the result
keeps the verdicts of that release, whether the extension points work as documented, and what the rewrite left behind. The reviewer was a model that had written none of it.

## Verdicts

| Check | Result |
|---|---|
| `check --all --output json` against release 0.1.0, on its 64 conformance cases and the scheduler's trace | Identical bytes and exit codes |
| The same input, with a prefix on each cluster name, sent to a cell of three processes with `--gap-timeout 3s` | Each node served the 12,488 verdicts of release 0.1.0 |
| The conformance cases that have a transaction or a named counter, sent to such a cell | The 105 verdicts of `check` on each node; 28 violations and 28 alerts |
| `demo --duration 8s` | 34 expected alerts; none missed, false or repeated |

Speed and the memory of `make test` were not measured, because the machine was overloaded.

## Following the guide

Both examples of `docs/internals/extending.md` were copied from the page, as one product file each. The rule warned at the ninth share, and the adapter
raised `quota-exceeded` for a second pod on one seat. The guide had three gaps:

| Gap | Change |
|---|---|
| It asked for a new feature version, but not for raising `cluster.MaxFeatureVersion`. Offline checks evaluate every rule, so such a rule would pass its tests and stay off in every cell. | The guide says so, and a test compares each rule with that constant. |
| The simulated fleet breaks the example rule, so the ledger's comparison with the simulator's ground truth failed. | The guide names the ground truth. |
| The adapter had no imports. | Added |

So a rule is one product file, but up to three test files: a scenario, the model and the ground truth. Deriving the last two from the rule would end their independence.

## Changed

| Finding | Change |
|---|---|
| 82 `if` statements changed state in their header, such as `if count++; count == limit` | A syntax-tree rewrite moved the statement out. `if x, err = f(); err != nil` stays, because its condition is about that call alone. |
| `judge`, `accountant`, `settled`, `founders`, `standing` and `tenant log` remained | `evaluate` and `oracle`, `Updater`, `finalized` or `stable`, `InitialMembers`, `active`, `action log` |
| `platform.Pacer` and `Recording.ListClusters` had no caller | Removed |
| `LoadTransfer` copied one cluster from a peer. Only a test called it, since a node repairs itself from its own file or a whole checkpoint. Every freeze and load still updated a map for it. | The map is gone. The protocol test keeps the step with its own helper, because it exercises the transfer that moves use. |
| No test restricted the imports of `internal/migrate`, or kept test packages out of a release | Two tests in `test/architecture` |
| The console's plot and gauge parsed the same usage | One function |

The import test cannot show that only `migrate` knows old formats. `checkpoint` and `offline/export` still recognize an old version number, and pass the bytes on.

## Kept

| Finding | Reason |
|---|---|
| `migrate/legacy` repeats much of `chain` and `versionmap` | It must go on replaying as release 0.1.0 did while those change. |
| `AddCharges` and `RemoveCharges` begin alike | They are the ledger's innermost loops. A shared iterator was not measured. |
| The simulator's ground truth and the model dispatch a snapshot's objects alike | The two are compared with each other, so they share no code. |
| `localcell` can pause and stop a node, and `action.ListKinds` and `Delivery.Len` exist, for tests alone | They need private fields, and tests of other packages call them. Nothing in the binary reaches them. |
| The stored field `founders`, and "standing" in pages and terminal output | They are a stored format, and text that receivers may match. |
| `chain` has no assertion, and `control`, `pipeline` and `cluster` have four together | Not done. The ledger has most of them. |

No handwritten file has more than 600 lines.

## Input in other forms

37 variants of `deploy/plimsoll.yaml` and 45 of an action file, with other line endings, encodings, spellings of numbers and damaged syntax, caused no crash and no silent misreading.
The configuration was only validated, so its parsed values were not compared. A time with a space in place of `T` is refused with its line and an example, as RFC 3339 is the documented form.
