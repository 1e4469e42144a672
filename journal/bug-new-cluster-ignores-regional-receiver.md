# A new cluster is placed where no receiver's filter matches it

- **Found by** an independent tester (a model). **Open;** the [fix for cells without a receiver](bug-new-cluster-in-cell-without-receiver.md) reduced it from 4 of 8 clusters to 1.
- **Symptom.** Two cells have receivers for `eu-*` and `us-*`, and no pins. `us-1` has the first as its home, and pages nobody.
- **Cause.** `listCellsWithoutReceiver` compares only with the home's receivers.
- **Test.** The expected failure `new_cluster_ignores_regional_receiver.py`.
