# A failover waited for a cell that had yet to join

**Found by** a review of the takeover of the directory, and confirmed on real cells.

**Effect.** The directory's cell was lost between `cells add` and the registration of the added cell. That cell waited for the former directory, and the failover's plan waited for that cell.

**Cause.** The successor announced itself only to cells with a layout. The added cell had only its file.

**Fix.** The successor announces itself to that cell too, which records the name and the servers as a correction of its file, and then joins as usual.
Giving it the layout was rejected: a cell with a layout no longer reports the clusters that it brings along. The cell does not trust the successor's certificate yet, so the takeover calls it with the operator's token.

**Test.** `TestAddedCellThatHasYetToJoinFindsTheNewDirectory`.
