# Moving a cluster with a long gap ran the target out of memory

- **Found by** the tester of the core.
- **Symptom.** With 700 MiB of actions behind a gap, a target with `--memory-limit 256Mi` crashed.
- **Cause.** The target keeps the parts of a transfer in memory until it adopts them, and the check of its memory counted only ledgers.
- **Open.** A guard was written and passed its tests, but too late to be included. No attempt failed.
- **Test.** The expected failure `move_with_long_gap_exceeds_memory.py`.
