# One waiting move stopped a sender's other clusters

- **Found by** an independent tester (a model).
- **Symptom.** The other clusters read `source-silent` within 8 s, and after 32 MiB none of their actions was sent.
- **Cause.** The refused batch stayed at the head of its cell's queue, whose window and heartbeats depend on the oldest batch.
- **Fix.** A batch leaves the window once one of its clusters has another route. `Flush` still waits for it.
- **Test.** `TestMovingClusterStopsNoOtherClusterOfASender`.
- **Cost.** None.
