# Placement and moves used stale pins

**Found** by tests of the operator's tools, in 4 of 4 runs. A new cluster was placed against a pin that was 250 ms old, and an automatic move went on although its cluster had been pinned meanwhile.

**Cause.** The home cell chose from its own copy of the pins, and a move was planned before the copy of its history, which can take long.

**Fix.** The directory sends a pin to the cells before it replies. A home cell synchronizes before it chooses, and a source before the fence, where a new pin to another cell refuses the move.

**Test.** `TestEveryCellHasAPinOnceItIsSet` and `TestPinDuringTheCopyOfTheHistoryRefusesTheMove` in `internal/cell/server`.

**Cost.** One call to the directory for each batch of new clusters and each move. A silent cell delays `cells pin` by 1 s.
