# An action of a deleted epoch was acknowledged

**Found by** an independent tester (a model).

**How it showed.** A follower that was paused during a deletion acknowledged a later action of that cluster, which got no verdict.

**Cause.** A node checked only its own published state, before the commit.

**Fix.** A node acknowledges only with proof that it has published the control log as of 3 s before the commit, and checks again then. A deletion returns 3 s after its publication. Waiting for the dispatcher at each request was rejected: it would delay every acknowledgement.

**Test.** `TestNodeThatHasMissedADeletionDoesNotAcknowledgeTheEpoch`.

**Cost.** A deletion takes 3 s. A node whose control log is over 3 s behind delays its acknowledgements.
