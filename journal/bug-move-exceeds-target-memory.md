# A drain filled its target beyond its memory

- **Found by** an independent tester (a model).
- **Symptom.** The command exited 0, and the target then answered 429 for its own clusters.
- **Cause.** No step compared the ledger with the target's free memory.
- **Fix.** Before the fence, the source refuses a move that would take the target over 90%. That alone failed the original case, because a drain runs
  twelve moves at once. So the source checks again before its decision, with the clusters under way, and cancels the move.
- **Test.** `TestMoveToACellWithoutMemoryIsRefused`.
- **Cost.** Two more calls for each move.
