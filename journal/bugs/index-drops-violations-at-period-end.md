# The index dropped violations at the end of a period

**Found by** comparing the alerts of a healthy three-node cell with its Parquet files: 3 to 10 of 5,500 to 9,700 were absent.

**Cause.** The receiving node stamps an entry, so a log's times go back and forth. One period stopped at the first later entry, and the next discarded an earlier-stamped one after it. It also stopped at the first later cut, and could start from a checkpoint that had input of the period. Adjacent windows of `report` and `export` did the same.

**Fix.** `node.entryClock` gives each entry a time that never falls along its log; see [the design](../archive-time.md). An export excludes its `--until`. The same run then lacked 0 of 5,358.

**Test.** `simulation`: `TestAdjacentWindowsOfArchiveHaveEachViolationOnce`. **Cost.** The index is 2 s later.
