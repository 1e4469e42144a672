# A paused writer counted an index period twice

**Found by** pausing the index's writer for 9 s. SQL sums then had 40,000 GPUs instead of 20,000.

**Cause.** The turn to write is no lease. The former writer put its file beside those of the finished index, noticed that, and left it. By reading, it could also delete the successor's files.

**Fix.** The index object decides. A writer checks for one before each file, and after every attempt deletes what the winning index does not list. The current writer does the same for the last four periods and at the end of each day, and rewrites a period that lacks a file. Equal bytes from both writers would need no cleanup, but the order of rows depends on the number of passes, and sorting them needs unbounded memory.

**Test.** `archiveindex`: `TestPausedWriterLeavesNoFileBesideAnIndex` pauses before each request in turn. **Cost.** About 40 more small requests for each period.
