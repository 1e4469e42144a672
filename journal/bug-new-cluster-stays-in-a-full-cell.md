# A new cluster stays in a nearly full cell

- **Found by** an independent tester (a model). **Open;** no code was tried.
- **Symptom.** The only other cell has a narrower receiver. The home fills up and refuses the cluster's actions, which reads `unchecked`.
- **Cause.** The [preference for cells with the home's receivers](bug-new-cluster-in-cell-without-receiver.md) ignores their load. It stays, because the former bug was silent.
- **Test.** The expected failure `new_cluster_is_placed_in_full_cell.py`.
