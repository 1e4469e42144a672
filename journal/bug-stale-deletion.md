# A deletion with a stale generation reported success

**Found by:** an independent tester (a model).

**How it showed:** a cluster moved between the read of its generation and the deletion. The request got 200 and deleted nothing.

**Cause:** the next generation was taken for a finished deletion, but a move leaves that generation too.

**Fix:** a cluster that is live at that generation gets 409.

**Test:** `TestDeletionWithTheGenerationBeforeAMoveIsRefused`.

**Cost:** a deletion that is repeated after its agent has created the cluster again now gets 409 too.
