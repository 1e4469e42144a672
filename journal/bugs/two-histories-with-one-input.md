# Open bugs of nodes and chains: which can be fixed

A review (by a model) of the remaining known issues. No code was built for these. Each has its expected-failure test.

## No fix exists

In each case two histories give the deciding process the same input, and need different outputs.

| Issue | The two histories | What a change would cost |
|---|---|---|
| Removals wait behind a refused request | After a request of mostly additions, the source has removals, or only further additions. It sends neither before the reply. | Admitting the request admits each of its successors too, so the ledger has no bound. A reserve only moves the refusal. A source that does send its later removals gets them acknowledged, and the refused request then fills a gap, which is accepted beyond the limits. |
| Parts of two snapshots without `upload` | Part 0 of one upload and part 1 of another, or one upload with exactly those parts. Even an object in both parts is valid: the last listing counts. | Refusing parts without `upload` stops every source of release 0.2.0. The mix is reported as soon as a second copy of any part arrives. |
| A delayed heartbeat without `time` | A source sent it 20 s ago and stopped, or has just sent its only one. The bytes and the time of arrival are equal. | Requiring a second heartbeat makes the documented script, which sends its actions and one heartbeat, read `unchecked`. |
| A freeze of all nodes | The status is requested just after a heartbeat, or after a freeze of 20 s between the two. No clock, peer or message shows the freeze. | Each status would wait for a later heartbeat of every cluster, which takes 1 s, or 5 s if one source is silent. |
| A command that fails for lost quorum | The leader's entry has reached a majority and it has replied 200, or the replies were lost and it has replied 503. The other nodes have equal logs. | Discarding the entry loses an acknowledged command. |

## A fix may exist

**A copied memory error wins the vote.** Besides [a digest of the whole ledger](nodes.md#a-peer-copies-a-ledger-with-an-undetected-memory-error-open), the vote could count a node and the copies of its state as one.
But a latent error never expires, so after each node has once copied a checkpoint, every mismatch that a reload repeats would have no majority, and stop its cluster.
