# Another URL of the same store left a hole in the archive

**Found by** an operator's test that changed `/PATH` to `file:///PATH`: about 2 s were missing.

**Cause.** Any change of the URL's text or of the term started again with a checkpoint.

**Fix.** The logs continue if the new URL has the start marker, and a checkpoint that can be restored through the cursor. The marker alone would accept a copy that is still in progress.

**Open.** A cell of one that grows takes a new term, and leaves the same hole. Closing it means writing to a timeline that has been replaced, which is wrong after a forced recovery. It was not tried.

**Test.** `cells`: `TestAnotherURLOfTheSameStoreContinuesTheArchive`. **Cost.** One read of the newest checkpoint and its logs after such a change.
