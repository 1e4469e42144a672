# One hung GET stopped the archive for two minutes

**Found by** a test with an S3 proxy that left one request unanswered. The archive fell 122 s behind, and paged.

**Cause.** Every download had 2 minutes, also those of the markers of a few bytes that each upload reads.

**Fix.** A download has 10 s for its header, and 10 s for each 256 KiB. A timeout from the size alone would fail a restore, whose 16 parallel downloads share one link.

**Test.** `bucket`: `TestStalledDownloadTimesOut`. **Cost.** None measured.
