# Empty snapshot parts of one cluster made the cell refuse all others

**Found by** an independent tester (a model).

**How it showed.** Part 0 of 75,000 snapshots with 65,536 parts and no objects reserved 586 MiB. Every other cluster got 429.

**Cause.** The first part of an action allocates a bitmap of its parts, up to 8 KiB. Admission did not count it.

**Fix.** A bitmap above 200 bytes counts as growth. Parts that are smaller than their new bitmaps get 429 once those of their cluster could exceed 8 MiB or 1% of
the memory for ledgers. Further parts of a waiting action are not affected.

**Test.** `TestEmptyPartsDoNotUseUpTheMemoryOfOtherClusters`.

**Cost.** None for actions of up to 1,600 parts.
