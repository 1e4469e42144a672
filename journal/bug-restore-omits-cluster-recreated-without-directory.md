# A restore omits a cluster that was created again while the directory was down (open)

- **Found by** an independent tester (a model).
- **Symptom.** A deleted cluster moves, and its next epoch reports while the directory is down. Its cell is then restored, and the fleet is `current` without it.
- **Cause.** The move says that the cluster is deleted, and the record of its new epoch was only in the lost log.
- **Why it is open.** No fix was attempted. No remaining copy knows of the epoch. Distrusting the move would page for every deleted cluster that has moved, and waiting for the directory would stop a cell's own clusters.
- **Test.** `restore_omits_recreated_cluster.py` is the expected failure.
