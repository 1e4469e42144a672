# A quota or a parent counter summed two units

**Found by** a review of the known issues (a model).

**How it showed.** One node stated whole CPUs, and another thousandths. Pods with 3 and 3,000 under a quota of 4,000 thousandths were `safe`, and 3 and 1,000 under a quota of 4 alerted.

**Cause.** A definition converts only its own charges, and the sum above them added the numbers.

**Two histories.** A source may misstate a unit and correct it later, definition by definition, without changing an amount. So the same actions fit 6 of 4, and 3,003 of 4,000.
That is why [an earlier attempt](ledger.md#only-pools-converted-their-charges-to-a-new-unit), which converted the terms, alerted falsely.

**Fix.** The sum is evaluated both ways. If they agree, that is the verdict, and otherwise the charge is `unchecked`. A cohort's limit is a sum too, so a charge on a mixed one is always `unchecked`.
The tenant ledgers read the nodes' units from the router. They do so only after two definitions have differed, and cache each tenant's sums until a node's units change.

**Not covered.** A deleted node counts as stating no unit, because the router does not know when its last pod ends. Fleet limits and own rules still add the numbers. A charge that exceeds its limit only after the conversion leaves no finding.

**Tests.** `TestSumOfTwoUnitsIsUncheckedIfTheyDecideTheVerdict`, and the property test `TestUnitsThatChangeOneAtATimeGiveNoWrongVerdict`.

**Cost.** No format changes. With one unit, a flag is tested for each charge. With several, each change of a node's units waits for the shards, and a charge on a parent counter visits its descendants.
`BenchmarkHotCluster` with one shard took 1,156 to 1,325 ns of CPU for each action before, and 1,298 to 1,404 after, in three runs each on an overloaded machine. A profile had no sample of 810 in the new functions.
