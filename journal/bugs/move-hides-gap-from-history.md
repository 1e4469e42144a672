# A move hid a lost window or a skipped version from `holders` and `report`

**Found** by a comparison of the history commands with an independent replay. A source was down, its cluster moved, and it returned with a snapshot. `holders --at` named an ended pod for the outage, without a mark.

**Cause.** A replay learns of later gaps from its cell's verdict store. Only the new cell had them. A summary also forgot the chain's end once its cluster had left.

**Fix.** The former cell reads the owner's status, and so does `holders` for an archive. With `--archive` alone, the time from the last contact until the move is a gap.

**Still open:** `report` and `usage` from the archive ignore a version that another cell finds skipped, which is a case of the known issue. After a move away and back, a skip that began and ended in the other cell makes the first one's later time unchecked: a source fault has no time.

**Test.** `TestFormerCellReportsAGapThatIsFoundAfterAMove` in `test/cells`.

**Cost.** One status request to each owner, and a 503 for the past of a moved cluster while its owner is down. The commands already needed every cell.
