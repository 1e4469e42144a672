# One cluster could use up the cluster limit or the disk

**Found by** a review of the documents (by a model).

**How it showed.** Heartbeats for 4,095 epochs of one name refused every new cluster. Actions behind one cluster's gap filled the disk to its reserve, and every cluster got 429.

**Cause.** Both limits applied only to the cell as a whole.

**Fix.** A name may have a sixteenth of `--max-clusters` epochs. Below twice the reserve, a cluster with a long queue behind a gap gets 429 for all that does not fill it.

**Test.** `TestEpochsOfOneNameDoNotUseUpTheClusterLimit`, `TestLongGapIsRefusedBeforeItUsesTheDiskReserve`.

**Cost.** A cluster with 256 epochs must be deleted before it starts another.
