# A lasting refusal stopped the heartbeats of other clusters

**Found by** two testers, who kept one of two clusters of a `Sender` refused for four minutes.

**Effect.** The healthy cluster read `unchecked` most of the time, and paged.

**Cause.** Every new batch had an action of the refused cluster, and was retried without end. Thousands of them used up the retry budget, so a new batch never got the second refusal that exempted it, and blocked all heartbeats.

**Fix.** The further actions of a refused cluster wait in a queue of its own until its refused batches are durable, and those have their own retry budget.

One queue for all refused clusters was rejected on paper: a cluster whose refusal ends would wait behind one whose refusal lasts. A queue for each without a bound was rejected too,
because an overloaded action log refuses thousands of clusters, which would become thousands of requests. So 64 clusters of each cell get a queue, and the batches of further ones are split one by one.

**Test.** `TestActionsOfRefusedClusterWaitInTheSender`.

**Cost.** A refused cluster sends no heartbeats. It was not `current` with them either.
