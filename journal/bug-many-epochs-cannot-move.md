# A cluster with about 180 epochs cannot be moved (open)

- **Found by** the tester of the core.
- **Symptom.** The move failed with 400 after the fence, and actions got 503 for 7 s at each attempt.
- **Cause.** The last part of the verdicts' transfer has all epochs with their unsealed verdicts, and a command has at most 2 MiB.
- **Fix.** In part: the source measures that header and refuses the move before the fence.
- **Test.** `TestMoveWithTooManyEpochsDoesNotFenceTheCluster`, and the expected failure `many_epochs_cannot_move.py`.
- **Cost.** The epochs are encoded once more.
- **Not fixed.** The cluster still cannot move, and a header up to 512 KiB below the limit can still fail after the fence. No code was tried for splitting the header, which would show queries a part of the epochs.
