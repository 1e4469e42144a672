# The whole path under faults

## The question

Each part had its own fault tests: the cell under a simulated fleet, the agent beside one control plane on loopback, and delivery against a receiver. None had them together,
so nothing showed that a violation in a real cluster pages once while a cell under load and its agents fail.

## The run

`BenchmarkWholePath` drives it, and [the manual](../../docs/internals/testing.md#kubernetes-on-separate-machines) has the command. One process plays the kubelets, injects the violations, times
the commits by an etcd watch and receives the pages, so every latency is on one clock.

| Machines | vCPUs | Runs |
|---|---|---|
| 6 | 3 | Kubernetes 1.34.3 with etcd, kube-scheduler and the controller manager, at about 160 commits a second |
| 3 | 4 | The cell, with TLS and tokens |
| 2 | 2 | An agent for each cluster on each, so one sends and one stands by. Two clusters use each source. |
| 1 | 4 | `bench` at the reference load |
| 1 | 4 | The driver and the webhook, which also gets the pages of the reference load |

Each cluster gets a violation every 2 s for 8 minutes, of eight kinds in turn. kube-scheduler itself commits four of them: after a dropped and after a repriced device, a pod with host access,
and a pod on another tenant's node. The others are bindings over a node, a host port, and a card together with its node, and a role binding.
`resolve_after` is 5 s instead of 5 minutes, or the violations would join a storm incident. That is the only setting that is not the default.

| Seconds | Faults |
|---|---|
| 0 to 120 | None |
| 120 to 345 | Every 20 s a node is killed or paused for 5 s, 12 times, 8 of them chosen as the leader |
| 239 to 360 | Every 10 s a cluster's sending agent is killed, or paused for 8 s |
| After 360 | Power loss of machines of the cell, which drops their unsynced writes, and of the agents |

## Results

The first run had one power loss of a node and one of an agents' machine. It found no fault: 1,440 violations gave 1,440 alerts and 1,440 pages, each resolved, with no repeated delivery
and no lost window. kube-scheduler made no over-commit of its own. `bench` verified 14.4 million verdicts and 3,585 alerts beside it, at a p50 of 26 ms and a p99 of 90 ms.
Steal time was at most 0.12 cores.

| Commit to page in ms: p50, p90, p99, slowest | Bookmarks | Revision proof | etcd |
|---|---|---|---|
| No fault (119 pages each) | 1,327, 1,585, 1,689, 1,758 | 39, 79, 153, 184 | 45, 70, 129, 136 |
| Nodes fail (118) | 1,348, 1,562, 1,681, 1,709 | 26, 42, 98, 103 | 35, 62, 146, 148 |
| Nodes and agents fail (243) | 1,372, 1,601, 8,101, 8,891 | 33, 102, 6,994, 7,616 | 40, 102, 5,812, 5,871 |

Over all pages the p99 is 5.8 s. A node's failure does not show, and an agent's costs its takeover: five polls of the lease a second apart, and the list. A shorter lease would
multiply the control log's writes for every cluster, and was not tried.
