# A drain filled its target beyond its memory

- **Found by** an independent tester (a model).
- **Symptom.** The command exited 0, and the target then answered 429 for its own clusters.
- **Cause.** No step compared the ledger with the target's free memory.
- **Fix.** Before the fence, the source refuses a move that would take the target over 90%. The rest is for concurrent moves, which do not see each other.
- **Test.** `TestMoveToACellWithoutMemoryIsRefused`.
- **Cost.** One more call for each move.
