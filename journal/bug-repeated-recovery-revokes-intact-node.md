# A repeated forced recovery revokes the only intact node (open)

**Found by** CI, and diagnosed by an independent reviewer (a model).

**How it shows.** Two nodes of three have lost their disks. Both get a request to force their recovery, and one a second request 50 ms later. The third node, which runs and has the only log, is revoked,
and the cell continues without its data.

**Cause.** The first request accepts the loss, and the node then waits for its peers' reports. The second ends that new wait. A request's revision is valid for 10 s, and names no wait.

**Fix.** None was tried. The revision could name the wait, and the node could refuse to revoke a peer that has only just been asked.

**Test.** `TestOpenBugRepeatedRecoveryRevokesTheIntactPeer`, an expected failure.
