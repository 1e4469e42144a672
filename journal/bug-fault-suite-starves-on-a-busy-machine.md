# The short fault suite failed on a busy machine

- **Found by** CI, on a machine with other work and load averages of 85 to 200.
- **Symptom.** In `Kill-3`, `HungDisk-3` and `TestMigration/Kill-3`, a source still had a backlog after two minutes. `LiveDamage-3` got a 503. All passed without the other work.
- **Cause.** The 503 was reproduced under overload, as a real loss of quorum. For the backlogs, a lack of CPU is inferred: each scenario sends 30,000 actions a second, whatever else runs.
- **Change.** `.ci/run` compiles the linter and the newest API server before the suite starts, instead of beside it. No scenario, limit or load changed.
- **Remains.** The suite can still fail on a machine that other work saturates.
- **Cost.** CI takes longer by those builds.
