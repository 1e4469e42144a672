# A node that was frozen with its clock called old state current (partly open)

**Found by** a review of the documented limits (a model). It was not shown on a real virtual machine.

**How it showed.** After the freeze, the node's proofs look less than a second old, so it calls clusters `current` at their versions from before.

**Cause.** The status trusted the age of a proof. No local clock shows such a pause.

**Fix.** `/v1/status` waits until a ReadIndex of the control log from after the request is published, or until the earlier proofs have expired.

**Test.** `TestStatusTrustsNoProofFromBeforeTheRequest`.

**Cost.** A status takes a round trip to a majority, which concurrent requests share, and up to a second just after a loss of the leader or the quorum.

**Still open.** Heartbeats and the proofs of the action logs are dated by the same clock. So a source that stopped during the freeze reads `current` for up to 5 s,
and a cluster that no node has evaluated meanwhile for up to 1 s. Metrics do not wait. Excluding the first needs a heartbeat from after each request, and the second
would make every status wait for a stalled log. `TestOpenBugSourceThatStopsDuringAFreezeReadsCurrent` is the expected failure.
