# A deletion with a stale generation reported success

**Found by:** an independent tester (a model).

**How it showed:** a cluster moved between the read of its generation and the deletion. The request got 200 and deleted nothing.

**Cause:** the next generation was taken for a finished deletion, but a move leaves that generation too.

**Fix:** a cluster stores the generation of its last deletion, and any other gets 409. A first attempt refused every live cluster at that
generation, which broke a repetition after the agent had created the cluster again.

**Test:** `TestDeletionWithTheGenerationBeforeAMoveIsRefused`.

**Cost:** one more field in a cluster's file.
