# Peer transport

## Dead connections

After a partition TCP retransmits with exponential backoff, so a healed link can stay silent for seconds.
`TCP_USER_TIMEOUT` and keep-alives end at a proxy. So the accepting side acknowledges the bytes that it reads, and the
dialing side replaces a connection after 500 ms without an acknowledgement. It acknowledges bytes, not messages, because
a 48 MiB entry on a slow link would otherwise never arrive.

Each lane has its own connection. One multiplexed connection, as with gRPC, would put heartbeats behind the
retransmissions of bulk data.

## Checkpoints on a lossy link

On separate machines with a 2 ms round trip and 0.1% loss, the fault suite saw catch-up move 26 to 75 MB/s. A
loss-based congestion control gives one connection about 28 MB/s there. The checkpoint lane now opens seven more
connections while it carries large messages.

`go test -bench CheckpointLane -benchtime 200x ./internal/transport`, routed through a user-space TUN device with that
delay and loss and an MTU of 1,500, on a heavily shared AMD EPYC (32 vCPUs), two runs each:

| Congestion control | 1 connection | 8 connections |
|---|---|---|
| CUBIC, Linux's default | 18 and 19 MB/s | 62 and 63 MB/s |
| BBR | 79 and 89 MB/s | 67 and 76 MB/s |

The TUN device is probably the limit in all cells but the first. With BBR the extra connections gain nothing, and cost
15% here. Log entries still use one connection, because Raft rejects reordered appends.

## Idle cost

A node of an idle three-node cell with 8 tenant logs used 7% of a core on the same shared machine, and 10% in another
run. That is not the near-zero that was intended. In the profile, system calls and the scheduler take 60%: the cost is
the wake-ups for heartbeats (50 ms), proofs of quorum (100 ms) and pings. All groups already share one message per peer
and tick. Stopping the heartbeats of idle groups would not help, because the status needs its proof on every group.

At 30,000 actions/s, Raft, the log and the transport took about a quarter of a node's 0.62 cores. Omitting the
acknowledgement of a commit notice, and sending replies with that notice, would save an estimated 0.03 cores, and was not built.
