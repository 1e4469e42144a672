# Connections and retries during a stall

## Problem

At ten times the reference fleet, a stall of 1 to 2 s made each load generator open 88,000 to 167,000 connections. In the same run a
node logged "invalid concurrent Body.Read call" once, without a stack.

## Causes

1. HTTP/1.1 needs a connection for each request in flight, and `SendBatch` had no bound of its own. Only a `Sender` had one.
2. Cancelling the loser of a hedge closes its connection, so each hedge cost a later handshake.
3. The transport kept 256 idle connections for each node, and closed the rest after every burst.
4. Hedges had a budget, but retries after 429 had none. A batch that was denied a hedge asked again every 20 ms.

Batches now share 256 slots for each node, a hedge that is fully written runs to its end, and retries have a budget of 1,000 a second.
A limit on calls, instead of on attempts, was rejected: one cluster that gets 429 for good would hold every slot. A loser that is not
yet written is still cancelled, because the caller may reuse its buffer. `TestStallOfAllNodesReusesConnections` sends 4,000 batches
into a stall over at most 1,024 connections. The run on separate machines was not repeated for this change alone.

## The panic

The first guess was the body's read deadline. It cannot be: an expired deadline also fails the server's own later read.

The cause is a 429 for an unread body, which replies in full duplex and keeps the connection. If the client then resets the connection,
as a cancelled hedge does, the handler's read fails with ECONNRESET. net/http reads again after the handler, gets EOF, starts its
background read and, since no write failed, also reads the next request. The handler now aborts the connection unless it reached the
end of the body. `TestResetDuringARefusedBodyCausesNoPanic` reproduced the panic within its 200 resets.
