# The archive

**Problem.** At 30,000 actions/s a node's history reached back 6 to 8 minutes, and a destroyed cell lost everything since its last backup. The archive must close both gaps without delaying a verdict.

## What is archived

| Option | Result |
|---|---|
| A backup every few minutes | Not built. It loses minutes, and a standalone checkpoint writes every cluster at once, unpaced. |
| Checkpoints and the action logs | Not built. A restored cell would raise every alert since the checkpoint again, at a new time, and page for it again. It would also lack the later configuration, leases and ownership. |
| Checkpoints and all logs, the control log included | Chosen. A restore writes the logs as the checkpoint's carried input, which the node could read already. The only new rule in the node is that it writes no checkpoint while it is inside the carried control log. |

Only a timeline's first checkpoint is written for the archive. The later ones are the node's routine checkpoints, whose files have positions of their own, so each index names the last segment that it needs.

The checkpoints of one day share equal parts. A damaged part would then spoil all of them, so the leader reads each shared part back. That costs one download of the unchanged tables for each checkpoint.

## Writers that cannot be fenced

Not every store has a conditional write. So every name ends in its checksum, only committed entries are uploaded, and readers join segments by log index. A deposed leader then leaves only a redundant segment.
A seeded test of such attempts found one bug: the search for a checkpoint's first segment could stop between two attempts of one number, and report a gap.

A timeline's name is its signed term. Listing the directory thus became a fourth path by which an old instance learns of its successor, and the only one for a single cell without sources.

## The watermark

| Option | Result |
|---|---|
| An archived version for each cluster in every acknowledgement | Not built. The client would have to decode each batch, a stream's reply has no payload, and an idle source would never learn of a restore. |
| A count of archived cuts, which the source polls | Chosen. An acknowledgement has only a flag. A batch that precedes a linearizable read of count *n* is in cut *n* + 2, because cut *n* + 1 may have been read already. With *n* + 1, 1 of 16 seeds of the simulation fails; with *n* + 2, none of 64. |

Each kept batch has the grant of its own acknowledgement. So nodes that start empty cannot release it, and a source whose first poll reaches the replacement still resends.

## What no source can send again

A source resends actions. Two other things were lost with the last seconds of a cell.

**The ledger of a cluster that has just arrived.** The restored target had no ledger, and the source had freed its own.

| Option | Result |
|---|---|
| The restored target replays the source's archive | Not built. It also needs the verdicts, the lease and the incidents, and the source's archive can be behind too. |
| The source keeps the fenced ledger until the target has archived it | Not built. Moves would go on while the store is down, but the drop also hands over the incidents, and a second move or a drain would have to wait for it. |
| The target archives its preparation before the decision | Chosen. A restore then finds a prepared move, which it already handled for backups. The cost is that no cluster moves while the store is down. |

The leader's next upload would add up to 2 s to the pause, so the node that prepares uploads by itself. That is as safe as the upload of a deposed leader. The added pause was not measured.
The first version skipped the upload if the node's configuration had no archive. A node that has just restarted has no configuration yet, so it reported success without an upload, and 5 of 16 seeds of the simulation lost actions.

**The first lease.** The holder found no lease, discarded its buffer and sent a snapshot. It now takes a lease without a chain again, but only if its client still keeps its first batch and the cell is of the same fleet:
otherwise nothing would supply the first snapshot. That alone failed with a standby, which took the free lease first. So the lease says that its holder keeps actions, and a standby that has seen that waits.
With real agents the holder still lost the lease: it required a lower generation than its own, and the standby took the lease between two of its swaps.
An agent that has started during the outage has seen no holder. It now delays its first snapshot by 30 s if the cell has an archive and was unavailable at its start. Its follower runs meanwhile, so the wait loses no commit.
The holder still failed to take that lease: it asked the cell about its first batch between each read and swap, and the new agent renewed in that time. It now asks once.
An agent that starts after the restore would need the time of the restore, which no status has. Waiting in every cell with an archive was rejected, since it delays each new cluster.

A snapshot could also overtake the resent actions, because the client checked for a restore only before its first attempt. A check before each attempt would leave the time between the check and the connection, so the cell checks the grant.

Nodes that restore different checkpoints under one `--until` reach the same log positions, and formed a correct cell in 16 of 16 seeds.

## Measurements

Three nodes with 8 cores each on a quiet 32-core machine, the `reference` preset, seed 1, a directory on the nodes' disk as the store. The runs alternated, and every verdict was verified.
The archive took a checkpoint every 10 s, which is 360 times the default rate. A third run with the archive did not start: the configuration was refused in the first 100 ms of the new cell, which has since been fixed.

| | Without | With the archive |
|---|---|---|
| Backlog of 4 million actions, in million actions/s | 1.92, 2.05, 1.83 | 2.02, 1.70 |
| 30,000 actions/s for 22 s: p50 in ms | 8.6, 8.6, 8.6 | 8.4, 8.4 |
| p99 in ms, of 432 samples | 13.1, 15.3, 13.9 | 16.7, 16.4 |
| The leader's CPU time for an action, in µs | 53.0, 56.0, 56.6 | 53.4, 58.1 |

A backlog lasts 2 s, so it overlaps about one upload. The p99 is about 2 ms worse at this rate of checkpoints, against a target of no loss. The cause was not isolated; the store shares the disk with the logs.

The reference fleet archives 1.7 MB of logs a second, which is 150 GB a day. A checkpoint has 125 MB, and one is due for every 256 MiB of logs. Extrapolated, 13 months take about 90 TB.
One restored node of that fleet was ready 3.6 s after its start, from a checkpoint that was 22 s older than the end of the logs.

`config test` replayed 4.0 and 3.8 million actions in 4.9 and 6.3 s on 32 cores, so 0.6 to 0.8 million a second, against a target of 1 million. With 627,000 actions it took 2.6 and 2.9 s.
The difference suggests about 2 s for loading each ledger twice, and 0.9 to 1.5 million actions a second after that. In a profile, loading was 37% of the CPU time for 1.3 million actions.
Only five cores are busy on average, probably because the largest cluster decodes its input and evaluates both configurations on one goroutine. Running those three in parallel is the next step.
