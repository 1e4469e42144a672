# After a restore, `report` lacked the violations of the outage, or listed some twice

**Found** by a test of the operator's tools. An agent delivered five violations as soon as the restored cell was ready, and the report listed none. After a restore from a backup, it listed five resent ones twice.

**Cause.** A timeline's replays start at its first checkpoint, which the archiver took about 2 s after the cell had begun to acknowledge. After a backup, both timelines have an evaluation of the same versions.

**Fix.** Actions wait until that checkpoint is archived. A report keeps the first violation of a version that a later timeline has rolled back.

Starting the timeline from the restored state was not built: the later timeline wins from its start, so it would hide what the former one had archived after a backup.

**Still open:** if the store fails or takes over 30 s, the report lacks that time, and lists it as `unarchived`. Violations beyond the listed ones, and the Parquet files, count both evaluations.

**Test.** `TestReportListsEachViolationOnceAfterARestore` in `test/e2e`.

**Cost.** A restored cell with an archive starts to check about 2 s and one upload later.
