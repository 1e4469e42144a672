# A drained cell that was switched on again stopped the directory's cell

- **Found by** an independent tester (a model).
- **Symptom.** After `cells confirm --drained`, the directory's cell answered 503 once that cell ran again. After a second `confirm` the fleet was `current`, without the cluster whose ledger the restore had lost.
- **Cause.** The confirmation takes one revision and a drain three, so the drained cell's map counted as later. Adopting it also discarded the list of lost clusters.
- **Fix.** The directory takes no cell map from a removed cell, and that cell adopts its removal whatever the revisions are. A cell that loses its confirmation keeps the list.
- **Tests.** `TestCellThatReturnsAfterItsConfirmedDrainStaysRemoved`, `TestLateCellMapKeepsALostClusterInTheStatus`.
- **Cost.** None.

**A bug of that fix,** found by an independent tester (a model): the returned cell ignored later cell maps with a lower revision than its own, and
called the fleet `current` without a cell that was added since. It now takes every map that differs (`TestRemovedCellWithAHigherRevisionFollowsTheDirectory`).
