# A new cluster was placed in a cell without a receiver

- **Found by** the tester of the operator's tools.
- **Symptom.** After `cells add`, a new cluster went to the empty cell, and its critical incident reached nobody.
- **Cause.** Placement went by load, pins and `expected_clusters` only.
- **Open.** A guard was written and passed its tests, but too late to be included. No attempt failed.
- **Test.** The expected failure `new_cluster_is_placed_in_cell_without_receiver.py`.
