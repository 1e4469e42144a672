# A cluster with about 180 epochs cannot be moved (open)

- **Found by** the tester of the core.
- **Symptom.** The move failed with 400 after the fence, and actions got 503 for 7 s at each attempt.
- **Cause.** The last part of the verdicts' transfer has all epochs with their unsealed verdicts, and a command has at most 2 MiB.
- **Open.** A guard was written and passed its tests, but too late to be included. No attempt failed.
- **Test.** The expected failure `many_epochs_cannot_move.py`.
