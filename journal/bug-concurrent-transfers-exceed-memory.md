# Accepted transfers can exceed the target's memory limit

- **Found by** an independent tester (a model). **Open;** no further code was tried.
- **Symptom.** Under `--memory-limit 256Mi`, a drain of 12 clusters with 40 MiB behind a gap each took 485 MiB, and one move of 120 MiB took about 300 MiB.
- **Cause.** The [check of a transfer's size](bug-move-with-long-gap-exceeds-memory.md) sees one cluster, and neither concurrent transfers nor overhead.
- **Test.** The expected failure `drain_with_several_gaps_exceeds_memory.py`.
