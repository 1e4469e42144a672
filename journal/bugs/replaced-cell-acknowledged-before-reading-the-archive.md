# A replaced cell acknowledged before it had read the archive

**Found** by a review. Old nodes that started again acknowledged a restarted source for the seconds until their leader had listed the timelines.

**Cause.** Only a periodic task looked for a later timeline, and a node without the directory asked no other cell for terms.

**Fix.** A node lists the timelines between its first commit and that acknowledgement, and asks the other cells if the directory does not answer. An instance that reaches no store, no cell and no source with the later term cannot tell its state from an ordinary restart, after which it must serve. Only a lease from outside would close that.

**Test.** `TestReplacedCellReadsTheArchiveBeforeItsFirstAcknowledgement` in `test/cells`.

**Cost.** The first acknowledgement of a process takes two reads of the control log, and with an archive one listing, for at most 3 s.
