# Evaluation on every node, or on the leader and one standby

**Problem.** Verdicts are committed, so a follower can serve them without a ledger. In a cell of five, four of the five evaluations look redundant.

## The rival

`standby-evaluation.patch` applies to `c8b9ab9`. The two reachable members with the first names evaluate. The others replicate, publish committed results and
do not lead. When an evaluating node is lost, the next one rebuilds its ledgers as a restarted node would.

It is complete enough to measure, not to ship: a passive node writes no checkpoint, so it never truncates its logs, and its findings are wrong.

## Measured

`bench --cell-size 5 --cpu-sets 0-3,4-7,8-11,12-15,16-19 --duration 30s --kill-after 21s`: the reference fleet at 30,000 actions/s, three alternating runs on one
32-vCPU AMD EPYC machine. In the first run of each design the host withheld CPU. Every verdict and alert was right in all six.

| | Every node | Leader and standby |
|---|---|---|
| Cores of nodes 4 and 5 | 0.90 to 1.01; 0.89 to 0.91; 0.85 to 0.86 | 0.67; 0.54; 0.56 |
| Their peak memory | 987 to 1,213 MiB | 189 to 199 MiB |
| Cores of the busiest node | 1.01; 0.95; 0.91 | 1.17; 0.94; 0.95 |
| Latest alert in the first 20 s | 51; 40; 55 ms | 143; 39; 40 ms |
| Latest alert around the kill of the leader | 341; 213; 65 ms | 391; 339; 320 ms |

With about 7 alerts a second, the last row depends on whether one falls early in the election. Both designs fail over in one election.

## Decision: every node

- A passive node saves about 0.3 cores and 850 MiB. The guess was most of its CPU, but at this load HTTP, replication and syncing cost more than evaluation.
- No machine gets smaller: any node may have to evaluate next, and the busiest node is as busy as before.
- A cell of five must survive any two failures. If those are the two evaluators, no survivor has a ledger or a recent checkpoint, and verdicts wait for a replay. That was not timed; loading a checkpoint alone takes over a second.
- Two digests cannot outvote a node that has diverged.
