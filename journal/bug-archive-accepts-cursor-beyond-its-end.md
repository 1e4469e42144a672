# The archive of a drained cell accepted a cursor beyond its end

**Found by** an independent tester (a model).

**How it showed.** A cell formed anew, raised three alerts and was drained. A reader with cursor 5 of the replaced cell got none of them, and no notice.

**Cause.** The cursor's generation was compared with the archived alert of its `seq`, and there was none.

**Fix.** The archive refuses a cursor beyond its last alert.

**Test.** `TestArchiveRefusesCursorBeyondItsEnd`.

**Cost.** None.
