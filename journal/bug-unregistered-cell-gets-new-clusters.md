# New clusters were assigned to a cell that had yet to join

- **Found by** an independent tester (a model). [The wait for every other cell](bug-restored-directory-serves-without-added-cell.md) made it last.
- **Symptom.** A running cell was added while another was down. New clusters were redirected in a loop until that one returned.
- **Cause.** The added cell reported its load before it had registered, so the home selected it. Its file sent the cluster back.
- **Fix.** Only a registered cell reports a load, which an assignment and a move need.
- **Test.** `TestUnregisteredCellGetsNoNewCluster`.
- **Cost.** None.
