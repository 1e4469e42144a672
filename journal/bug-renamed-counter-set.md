# A renamed counter set resurrected capacity

**Found by** an independent tester (a model). The manual had listed one form as a limit.

**Symptom.** A 1.34 driver used one counter set name in several slices. After it replaced a slice without a held device, or added a second slice beside a repriced one, 120Gi of 80Gi was `safe`.
Withdrawing a held card put its charge on the remaining one, which raised a false critical alert.

**Cause.** Such a set is named after its slice, so its counters change names. The ledger charged a new name only for listed devices, at their published cost, and kept the old charge too.

**Fix.** No function of the stored slices gives a stable name, since any slice name or device can go. So the ledger recognizes the rename: a known device consumes a new counter instead of one that
is no longer listed, and the names differ only in the first path segment. Every frozen charge and the baseline then move. The agent drops an old slice's set as soon as a newer slice lists one of
its devices, and states an incomplete pool of this kind partially, so that the ledger keeps the devices of slices that have not returned yet.

**Remaining.** A set that keeps no device name cannot be matched. The agent states a coverage gap for such drivers.

**Test.** `TestScripts/pools` and `TestRestartWithReusedCounterSetNameKeepsChargeOfDroppedDevice` in `internal/source/kube/adapters`. The generator of `test/model` now renames counters,
and found that the first version's evidence depended on the order of device indexes, which a checkpoint does not keep.

**Cost.** A `put_pool` compares the counter names of each device once more, and one that renames visits all devices of its pool. Not measured.
