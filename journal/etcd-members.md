# The etcd source uses one member at a time

**Problem.** One frozen member of three [stopped the source](bugs/kubernetes-source.md#one-paused-etcd-follower-stops-the-etcd-source-for-about-35-s) for about 35 s, because one client sent requests and watches to all in turn.

| Option | Result |
|---|---|
| A shorter keep-alive | gRPC raises any interval to 10 s. |
| Remove the endpoint from the client | gRPC drains its connection, so the watches on it stay open. This was reasoned, not tried. |
| Cancel a request after 1 s | A slow etcd, or a large page, would never finish. |
| A client for each member, with health checks | Chosen. Requests move only when another member answers while the selected one does not, so a slow cluster cancels nothing. |

In `BenchmarkFrozenEtcdMember`, the slowest of 30 commits, each made just after a freeze, was released after 0.81 s. The checks cost five reads of one key a second on each member.
