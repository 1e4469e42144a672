# Moving a cluster with a long gap ran the target out of memory

- **Found by** the tester of the core.
- **Symptom.** With 700 MiB of actions behind a gap, a target with `--memory-limit 256Mi` crashed.
- **Cause.** The target keeps the parts of a transfer in memory until it adopts them, and the check of its memory counted only ledgers.
- **Fix.** Before the fence, the source measures the cluster's stored blocks, and refuses the move if the target cannot hold them.
- **Test.** `TestMoveWithMoreWaitingActionsThanTheTargetCanHoldIsRefused`.
- **Cost.** The source reads those blocks once more. Such a cluster cannot move until its gap has ended and a checkpoint has deleted the blocks.
- **Not fixed.** Concurrent moves, repeated attempts and what arrives between the check and the fence are not counted. Staging on disk would cover them. No code was tried for it.
