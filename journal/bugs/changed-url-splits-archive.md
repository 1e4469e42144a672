# Another URL of the same store, or a second member, left a hole in the archive

**Found by** an operator's test that changed `/PATH` to `file:///PATH`, and one that grew a cell of one, which takes a new term: about 2 s were missing.

**Cause.** Any change of the URL's text or of the term started again with a checkpoint.

**Fix.** The logs continue if the new URL has the start marker, and a checkpoint that can be restored through the cursor. The marker alone would accept a copy that is still in progress.

A new term still starts a timeline, but the leader then completes the former one past that start. The cursor has the `DataLossID`, because after a forced recovery the logs do not continue it.

**Tests.** `cells`: `TestAnotherURLOfTheSameStoreContinuesTheArchive`, `TestGrowingACellOfOneLeavesNoHoleInTheArchive`. **Cost.** One read of the newest checkpoint and its logs after such a change.
