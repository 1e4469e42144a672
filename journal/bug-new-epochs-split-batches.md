# Two new epochs made a sender start one batch for each action

- **Found by** an independent tester (a model), in the fix of [a batch that overtook the former epoch](bug-later-batch-overtakes-former-epoch.md).
- **Symptom.** With a backlog of 40 MiB, `send` had a heap of 14 GiB.
- **Cause.** Each cluster's actions had their own predecessors, and an action with a further predecessor started a new batch.
- **Fix.** A later action of an epoch joins the open batch if its predecessors are older than that.
- **Test.** `TestInterleavedNewEpochsShareBatches`.
- **Cost.** The actions already in that batch wait too.
