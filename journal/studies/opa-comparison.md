# Comparison with OPA

## Question

Could a general policy engine do this job? `bench/opa` embeds OPA 1.22.4, gives it `node-overcommit` and `counter-overcommit` with frozen charges,
and times it alternately with Plimsoll's ledger in one process.

## Giving OPA its best case

Rego has no state. A rule that sums the live pods for each action costs time in proportion to the cluster, so it wasn't tried.
The policy keeps running totals, uses only keyed lookups, and returns the writes that the host applies to OPA's store in one transaction.
The query is prepared once, and converting the input to OPA's values is not timed. The ledger judges all 16 rules and builds evidence; OPA judges two.
Neither side decodes, replicates or syncs anything.

| OPA's store | Time of an action (one run on busy cores) |
|---|---|
| AST values (`OptReturnASTValuesOnRead`), expected to be the fastest | 27 ms. Removing a key copies the whole object, which held every pod. |
| The same, with pods and claims in 4,096 buckets | 75,000 actions did not finish in 90 s. Replacing a value rehashes all of its siblings, at each level of the path. |
| Go values, without a JSON round trip on write (kept) | 0.22 ms |

Reporting the first row would have overstated the difference more than a hundredfold.

## Result

`make bench-opa`, with the ledger from before any speed work, on one core of a shared AMD EPYC machine.
The trace is one cluster of the reference fleet's mean size: 25,569 initial actions, then 100,000 timed ones with 64 over-commits.
Both engines found exactly those 64 in every round.

| Round | Plimsoll's ledger | OPA | Ratio |
|---|---|---|---|
| 1 | 473,780 actions/s | 6,875 actions/s | 69 |
| 2 | 762,086 | 5,954 | 128 |
| 3 | 736,797 | 5,976 | 123 |

At that rate OPA would need five cores on each node for the reference fleet's two over-commit rules alone. Its WebAssembly target wasn't tried.
The policy doesn't implement pending entries, so the trace leaves out the `abrupt-restart` bug.
