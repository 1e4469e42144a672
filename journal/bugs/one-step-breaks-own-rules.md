# One step that broke own rules could exhaust every node

**Found by** the author of [the earlier fix](own-rules-exhaust-memory.md) (a model), as its remainder.

**How it showed.** With 24 rules, a snapshot of 5,000 pods took a ledger beyond a limit of 8 MiB. One `put_namespace` that changes a label does the same, and so does a configuration that bypasses the check of `config apply`,
whose cluster then waited for good.

**Cause.** The tracker stores a condition for each pair of subject and rule, a step cannot be divided, and nothing reserved that product.

| Option | Outcome |
|---|---|
| Wait for room before the step | The cluster never continues. Used only for earlier logs. |
| Suspend the own rules of that cluster | Every later action is `unchecked`, and one tenant could cause that. Not built. |
| Store all conditions of a subject in one record | No gate, but every reader of the tracker works by handle: pages, reviews, checkpoints. Not built. |
| **A budget for listed conditions** | Chosen. A verdict needs only the subject's bits, which take constant memory. |

**Fix.** Each call of a ledger may list an eighth of what is free below the limit in the log. A further condition is a bit in its subject's result, and one condition for each rule counts those.
A snapshot and a rebuild spend the budget in the order of the keys, because the order of the records differs between nodes. A loaded ledger lists exactly the stored conditions, so the file's format is unchanged.

The bits of the subjects still double a ledger of plain pods. In 768 MiB, a snapshot of 2 million peaked at 671 MiB, and one of 3 million exceeded the container. So under own rules a new snapshot may take
only half of the ledgers' limit. A ledger that has grown to its limit needed [a further fix](own-rules-double-a-full-ledger.md).

**A log of feature version 3** has digests that cover the keys of the conditions, so it lists them all. A snapshot there that at least doubles its ledger is first evaluated in a ledger of its own, and waits until
three times the size of its conditions is free. That stops one cluster instead of the cell: on a directory on which release 0.3.0 was killed at 768 MiB, the node peaked at 183 MiB and checked
another cluster. With a limit of 6 GiB it took the step, at a peak of 2,640 MiB for 716 MiB of ledger. Any other action of such a log is still unbounded.

**Tests.** `TestOneStepThatBreaksOwnRulesStaysWithinTheMemoryLimit`, `TestSnapshotOfAnEarlierFeatureVersionWaitsForTheMemoryOfItsFindings`; `TestUnlistedFindingsChangeNoVerdict` compares random histories under random limits with an unlimited ledger, and with one that is restored.

**Cost.** The ledger above has 1.3 MB. A process with 30 rules and a snapshot of 200,000 pods was killed at 768 MiB before, and now peaks at 309 MiB.
Three nodes with 150,000 pods, a label that broke 30 rules on each, and a restart of each node peaked at 321 MiB, with equal digests. A snapshot or a rebuild evaluates each newly broken subject twice. A ledger without own rules does no further work.
