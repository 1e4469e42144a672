# A drain keeps selecting a cell that refuses the move

- **Found by** an independent tester (a model). **Open;** no code was tried.
- **Symptom.** Each `cells drain` exits with 2 and names the least loaded cell's receivers, although another cell would take the cluster.
- **Cause.** `buildPlan` ignores the cells' settings. The [comparison of incident receivers](bug-move-to-cell-without-incident-receiver.md) added one such refusal.
- **Test.** The expected failure `drain_selects_cell_that_refuses.py`.
