# Which node delivers

**Problem.** Only the control leader delivered. With its packets to the webhook dropped, 581 of 582 pages were missing after 60 s. It kept leading, since Raft
does not see that link, and the status was `current` without a warning.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The leader steps down when delivery fails | With two receivers that different nodes cannot reach, no leader serves both. A dead receiver would cause elections without end. |
| Every follower sends what has been pending for a second | A receiver may take 15 s to reply, and would get each page three times. |
| Each node derives the sender from committed failures and its own view of who runs | Two nodes with different views can each wait for the other. |
| A node that fails commits the name of its successor | Chosen. Claims already keep two nodes from sending one notification, so the assignment only selects who tries, and may be stale or late. |

The assignment is a lease of 30 s, and ends at once when its node is seen to be down. It never returns to the leader otherwise: a follower delivers as fast, and each
return to a leader that still cannot reach the receiver would delay pages again.

## Noticing the failure

Dropped packets gave an error only after the request timeout of 15 s, which cannot be lowered, because receivers are slow. `TCP_USER_TIMEOUT` separates the two:
a slow receiver's kernel acknowledges the request. At 2 s it allows for one lost SYN. A proxy that acknowledges and then hangs still costs 15 s.

Every error counts, also a status code: an allow list or a missing secret can affect one node. A first failure must last a second, so that one 502 moves nothing.

## What went wrong

- Each new sender started its backoff anew, so a dead receiver got 26 requests a minute where a test allows 19. Letting a node keep the endpoint for 10 s gave 23.
  Now a node that has already failed waits 5 s when its turn comes, and passes the endpoint on at its next failure. That is also less code.
- When its first requests timed out, the leader started the next ones before the assignment had committed, and they took another 2 s. It now stops when it proposes.
- Passing the endpoint on at the next failure starved retries. With 100 messages that a webhook always refused, each node sent the oldest 16 and dropped its queue: 720 requests
  for the same 16 IDs in 75 s, and no retry of a later page. A refused `node.quorum_restored` ended each node's 5 s before its first retry. Now only a failure after that
  wait counts, a node with untried requests goes on for a second, and its next window begins with what it left out. Draining the queue first would cost 32 s with dropped
  packets. One retry position for all nodes would let a node that cannot connect skip the same window each time.

## Measured

Three nodes, a probe of 10 violations a second, and the leader's packets to the webhook dropped with nftables for 60 s. One run each on a shared 32-core machine.

| | Pages | Missing | p50 | p99 | Maximum |
|---|---|---|---|---|---|
| Leader only (an earlier run) | 582 | 581 | | | |
| With failover | 592 | 0 | 0.01 s | 2.05 s | 2.26 s |
| The same for 120 s | 1,179 | 0 | 0.02 s | 2.04 s | 2.25 s |
