# Removing a running node repeated its pushes

**Found by** reading the manual's caveats (a model).

**How it showed.** `members remove` of the leader, while a webhook had yet to reply: the next leader sent the same `webhook-id` again.

**Cause.** A node commits the reply to each push, and a removed node can commit nothing. The cell took its claim for that of a crashed node.

**Options.** Letting a removed node commit would weaken the membership. A new command that marks a node as leaving needs a gate and a second rule for who delivers. The existing assignments already say who delivers, and claims what is in flight.

**Fix.** The node that serves the removal first assigns each endpoint of the leaving node to another, and waits until the leaving node has no claim. A request starts only after its claim is applied, and not after the assignment is, so no request is unseen.
It does not wait for a node that is down, and at most for the request timeout and a second.

**Tests.** `TestRemovalOfTheLeaderRepeatsNoPush`, `TestRemovalOfAStoppedNodeDoesNotWaitForItsClaims`, `TestRemovalOfAMemberWaitsForItsNotifications`. A test on five processes passed 15 of 15 runs. It was not kept, because a node that stalls for a second counts as down, and would fail it.

**Cost.** Removing a node that delivers takes 50 ms more for each URL, and up to 16 s with a receiver that hangs. Pages do not wait.
