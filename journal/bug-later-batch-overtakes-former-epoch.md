# A later batch of a new epoch overtook the former epoch

**Found by** an independent tester (a model).

**How it showed.** While the cell was down, a source added all of one epoch, and then versions 2 and 1 of the next in separate batches. The former epoch's violation stayed `unchecked` in 11 of 30 clusters.

**Cause.** The client held back only the first action that was added for an epoch. That need not be the one which starts its chain.

**Fix.** Every batch of an epoch waits for the batches that were unacknowledged when the epoch changed.

**Test.** `TestEveryBatchOfAnEpochWaitsForTheFormerEpoch`.

**Cost.** Those batches wait too, with the other clusters' actions in them.
